#pragma once

namespace shellcube::gateway {

// A relation that the gateway has set aside has this name, followed by its OID.
inline constexpr const char* kSetAside = "dropped table ";
// Analysts' objects are then in this schema.
inline constexpr const char* kFormerSchema = "shellcube former";

// An earlier foreign table has this option, which is the name of the present one.
inline constexpr const char* kSuccessor = "successor";

}  // namespace shellcube::gateway
