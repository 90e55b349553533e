// Which release this is.
#pragma once

#include <string>

namespace shellcube {

// Such as "0.3.0", or "0.3.0-dev" before that is released.
std::string Version();

}  // namespace shellcube
