#include "base/format_once.h"

template class std::__format::_Formatting_scanner<std::format_context::iterator, char>;
