// Counts the forms of one table's requests, and what scanning for each has cost. No I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "proto/layout.pb.h"
#include "proto/shapes.pb.h"

namespace shellcube::cube {

// Thread-safety: one thread at a time.
class ShapeLog {
 public:
  // `form` is null if no cuboid could help. `scan_ns` is for each of the table's facts, and absent
  // if a cube took part.
  void Add(const pb::Form* form, std::optional<double> scan_ns);
  void AddHit(std::uint32_t cuboid) { ++hits_[cuboid]; }
  void AddLacking(std::uint32_t cuboid) { lacking_.insert(cuboid); }
  // Another gateway's, or this one's from before a restart.
  void Add(const pb::Shapes& shapes);

  // Halves the counts once they are many or old, and forgets the rarest forms and the cuboids that
  // `layout` has dropped. Calling it now and then bounds the log's size.
  void Age(std::chrono::sys_seconds now, const pb::Layout& layout);

  [[nodiscard]] bool has_forms() const { return !forms_.empty(); }
  [[nodiscard]] std::uint64_t hits(std::uint32_t cuboid) const;
  // In one order, whatever order the requests came in.
  [[nodiscard]] pb::Shapes ToMessage() const;

 private:
  struct Tally {
    double requests = 0;
    double scans = 0;
    double scan_ns = 0;
  };

  Tally& TallyOf(const pb::Form* form);

  absl::flat_hash_map<std::string, Tally> forms_;  // By their encodings.
  Tally others_;
  absl::flat_hash_map<std::uint32_t, std::uint64_t> hits_;
  std::set<std::uint32_t> lacking_;
  std::chrono::sys_seconds halved_;
};

}  // namespace shellcube::cube
