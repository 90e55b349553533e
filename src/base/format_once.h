// Has std::format's machinery compiled once, in format_once.cc. Otherwise each source that formats
// anything compiles all of it again, which takes a third of that source's time. The build includes
// this everywhere. The name is the pinned libstdc++'s own.
#pragma once

#include <format>

extern template class std::__format::_Formatting_scanner<std::format_context::iterator, char>;
