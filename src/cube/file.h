// Reads and writes cube files.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "proto/cube_file.pb.h"
#include "query/aggregate/states.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

struct StateId {
  std::uint32_t column = 0;
  query::StateKind kind = query::StateKind::kCount;

  bool operator==(const StateId&) const = default;
};

inline constexpr StateId kRowCount{};

// The still packed columns of one stored cuboid. It lives as long as its file.
class CuboidReader {
 public:
  [[nodiscard]] std::size_t cells() const { return stored_->cells(); }
  [[nodiscard]] Result<Column> Key(std::uint32_t column) const;
  // A measure that is newer than the file has had no input.
  [[nodiscard]] Result<query::States> State(StateId id) const;

 private:
  friend class CubeFile;

  const pb::StoredCuboid* stored_ = nullptr;
  std::span<const StateId> states_;
  std::vector<std::string_view> columns_;  // Keys, then states.
};

// Opening checks only the directory. Each cuboid's checksum is verified on its first use, and a
// mismatch is a code::kCorrupt error. Thread-safety: any number of threads may use one at once.
class CubeFile {
 public:
  static Result<std::shared_ptr<const CubeFile>> Open(Bytes file);

  [[nodiscard]] const pb::CubeDirectory& directory() const { return directory_; }
  [[nodiscard]] std::span<const StateId> states() const { return states_; }

  // `group` indexes Layout.groups.
  [[nodiscard]] Result<const pb::StoredGroup*> Group(std::uint32_t group) const;
  // The smallest of the group's cuboids that has all these key columns.
  [[nodiscard]] Result<CuboidReader> Read(std::uint32_t group,
                                          std::span<const std::uint32_t> keys) const;

 private:
  Bytes file_;
  pb::CubeDirectory directory_;
  std::vector<StateId> states_;
  // For each stored group and cuboid.
  mutable std::vector<std::vector<std::atomic<bool>>> verified_;
};

// The position of the smallest of `group`'s cuboids that has all of `keys`.
std::optional<int> SmallestCovering(const pb::StoredGroup& group,
                                    std::span<const std::uint32_t> keys);

struct Piece {
  std::string bytes;        // A cube file.
  std::uint64_t cells = 0;  // For pb::File.rows.
};

class CubeWriter {
 public:
  explicit CubeWriter(std::span<const StateId> states);

  // The result is valid until the next group starts.
  const pb::StoredGroup& StartGroup(std::uint32_t group, std::span<const pb::CubeAxis> axes);
  // Requires: `table` has these keys, and the writer's states. A group's first is its finest.
  void AddCuboid(std::span<const std::uint32_t> keys, const query::GroupTable& table);
  Piece Finish() &&;

 private:
  pb::CubeDirectory directory_;
  Piece piece_;
};

}  // namespace shellcube::cube
