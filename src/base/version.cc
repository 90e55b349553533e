#include "base/version.h"

namespace shellcube {

std::string Version() { return SHELLCUBE_VERSION; }

}  // namespace shellcube
