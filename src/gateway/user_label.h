#pragma once

#include <string_view>

namespace shellcube::gateway {

// Begins the comment on a role that stands for one of the cluster's users.
inline constexpr std::string_view kUserLabel = "Shellcube user ";
inline constexpr std::string_view kGroupLabel = "Shellcube group ";
// Comes before either, once that has been removed.
inline constexpr std::string_view kRemovedLabel = "Removed ";

}  // namespace shellcube::gateway
