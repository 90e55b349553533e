// Which processes may work together. Protobuf skips a field that it doesn't know, so two that mean
// different things by a message would go wrong in silence. Each connection therefore agrees on a
// protocol in its TLS handshake, by ALPN, and carries nothing otherwise. See
// docs/internals/network.md.
#pragma once

#include <string_view>

#include "base/error.h"

namespace shellcube::net {

// Names all that travels: frames, messages and attachments. Raise it in any release whose messages
// the last one could misread, or could act on without a part that matters.
inline constexpr std::string_view kProtocol = "shellcube/6";

inline constexpr std::string_view kOtherProtocolRemedy =
    "Stop every member, install one release on every host, and start them again.";

// Whether a request failed for that. Its code is code::kUnavailable, since to everything but an
// operator such a peer is the same as one that is cut off.
inline bool IsOtherProtocol(const Error& error) { return error.remedy == kOtherProtocolRemedy; }

}  // namespace shellcube::net
