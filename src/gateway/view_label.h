// What the gateway tells backends in a shared view's comment.
#pragma once

namespace shellcube::gateway {

// Only if ids are typed into the view. The access serial of the last withdrawal follows: its text
// lacks those who had left by then, and so means something else at an earlier epoch.
inline constexpr const char* kIdsAsOf = "\nids as of ";

}  // namespace shellcube::gateway
