// What a gateway's Door and its PostgreSQL share.
#pragma once

namespace shellcube::gateway {

// A file in the gateway's folder. While it is there, logins are refused with its text.
inline constexpr const char* kDoorSign = "closed";

}  // namespace shellcube::gateway
