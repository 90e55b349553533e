// Identifiers that must not be mistaken for one another.
#pragma once

#include <cstdint>
#include <utility>

namespace shellcube {

enum class NodeId : std::uint32_t {};
enum class TableId : std::uint32_t {};
enum class ColumnId : std::uint32_t {};
enum class Epoch : std::uint64_t {};
enum class Version : std::uint64_t {};

// A one bit followed by a prefix of the entity's hash: slice 1 is a whole table, and slice n
// splits into 2n and 2n + 1.
enum class SliceId : std::uint32_t {};

inline constexpr ColumnId kEntityColumn{0};
inline constexpr ColumnId kBatchColumn{1};  // A hidden measure: the number of the fact's batch.
inline constexpr ColumnId kFirstUserColumn{2};

}  // namespace shellcube
