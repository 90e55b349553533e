// Small codes for a level's labels, which are the same in all the runs that a node has of a table.
// They exist only in memory, and are only ever added to.
// Thread-safety: any thread.
#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "base/column.h"
#include "base/ids.h"

namespace shellcube::fragment {

// The label of each code. Code 0 is NULL, whether or not any row is, and no label has two codes.
struct Labels {
  std::shared_ptr<const std::int64_t[]> values;  // NOLINT(*-avoid-c-arrays)
  std::uint32_t size = 1;

  [[nodiscard]] Value operator[](std::uint32_t code) const {
    return code == 0 ? Value() : Value(values[code]);
  }
};

// Whatever is kept by code is kept under this. No two codebooks of a process ever have the same,
// whereas a freed one's address passes to the next.
enum class CodebookId : std::uint64_t {};
inline constexpr CodebookId kNoCodebook{};

class LevelCodebook {
 public:
  static constexpr std::size_t kMostCodes = 1 << 16;

  ~LevelCodebook();

  [[nodiscard]] CodebookId id() const { return id_; }

  // All so far. A later call's begin with these.
  [[nodiscard]] Labels labels() const;
  [[nodiscard]] std::optional<std::uint32_t> Find(std::int64_t label) const;

  // Gives the code of each. If there would then be too many, for the level or for the process's
  // memory, it adds nothing and returns false.
  [[nodiscard]] bool Add(const Column& labels, std::span<std::uint32_t> codes);
  // Codes that are shared with nothing, however many.
  static Labels Own(const Column& labels, std::span<std::uint32_t> codes);

 private:
  // A hash table of codes, whose labels are the keys.
  struct Table {
    std::shared_ptr<std::int64_t[]> labels;  // NOLINT(*-avoid-c-arrays)
    std::uint32_t size = 1;
    std::uint32_t room = 0;
    WorkVector<std::uint32_t> slots;  // 0 where there is none.

    [[nodiscard]] std::size_t SlotOf(std::int64_t label) const;
    [[nodiscard]] std::size_t bytes() const { return (8UZ * room) + (4 * slots.size()); }
    void Reserve(std::size_t codes);
    // Requires: it has room for the labels that it lacks.
    void Add(const Column& some, std::span<std::uint32_t> codes);
  };

  static CodebookId NewId();

  const CodebookId id_ = NewId();
  mutable std::mutex mutex_;
  Table table_ ABSL_GUARDED_BY(mutex_);
};

class Codebook {
 public:
  // For runs that were opened without one.
  static std::shared_ptr<Codebook> OfProcess();

  // It lives as long as this.
  LevelCodebook& Of(ColumnId level);

 private:
  std::mutex mutex_;
  absl::node_hash_map<ColumnId, LevelCodebook> levels_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::fragment
