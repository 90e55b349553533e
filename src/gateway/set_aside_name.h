#pragma once

namespace shellcube::gateway {

// A relation that the gateway has set aside has this name, followed by its OID.
inline constexpr const char* kSetAside = "dropped table ";

}  // namespace shellcube::gateway
