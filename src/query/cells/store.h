// Decides which cells a slice has. They are made once the scans that they would have spared are
// worth the making, and stay for as long as the cache keeps them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/cache.h"
#include "base/work_vector.h"
#include "query/cells/cells.h"

namespace shellcube::query::cells {

// Cells that a scan could use.
struct Need {
  Shape shape;
  std::size_t bytes = 0;     // About what they would take.
  bool of_entities = false;  // Only cells that are is_of_entities() will do.
};

// For all the versions of one slice.
// Thread-safety: any number of threads may use one at once.
class Store {
 public:
  Store();
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  ~Store();

  // Cells of exactly this slice's facts that serve the need, or null. While `may_make` isn't 0, it
  // takes one from that to make cells that are due, or to bring an earlier version's up to date.
  // It first calls `await` with their shape. If that fails, so does this, and they stay due.
  using Await = absl::FunctionRef<Status(const Shape&)>;
  Result<std::shared_ptr<const Cells>> Get(const Need& need, const Slice& slice, int& may_make,
                                           Await await);

  // Notes what these cells saved, or what cells of this shape would have.
  void Credit(const Cells& cells, double saving_ns);
  void Wish(const Shape& shape, double saving_ns);

  // Whether an entity has been seen to have two members of the level.
  [[nodiscard]] bool Varies(ColumnId level) const;

  // In all of the process's stores, frees the cells of runs that are gone.
  static void Review();

 private:
  using Slot = cache::Slot<Cells, cache::Kind::kParticipantSets>;

  struct Kept {
    Shape shape;
    std::shared_ptr<Slot> slot = std::make_shared<Slot>();
    std::size_t bytes = 0;
    std::size_t cell_count = 0;
    bool is_of_entities = false;
    bool is_being_made = false;
    bool is_due = false;  // From when their runs go until they are next needed.

    [[nodiscard]] bool is_evicted() const { return !is_due && !is_being_made && !slot->is_full(); }
  };
  struct Wished {
    cache::Worth worth;
    double unspent_ns = 0;  // Since the last attempt to make them.
  };
  // What Get is to do.
  struct Task {
    Kept wanted;
    std::shared_ptr<const Cells> earlier;
  };

  using Candidates = absl::InlinedVector<Kept*, 8>;

  // These require `mutex_`.
  Candidates Serving(const Need& need);  // Those with the fewest cells are first.
  static std::shared_ptr<const Cells> Best(const Candidates& serving, const Slice& slice);
  Result<std::optional<Task>> TakeTask(const Need& need, const Candidates& serving,
                                       const Slice& slice, bool is_served, Await await);
  void Put(Kept kept);
  template <class Test>
  void DropWhere(Test test);

  Status Do(Task task, const Slice& slice);

  mutable std::mutex mutex_;
  std::vector<Kept> kept_;
  WorkVector<std::uint64_t> signatures_;  // Of their shapes, so that most needn't be looked at.
  absl::flat_hash_map<std::size_t, Wished> wished_;  // By the shape's hash.
  std::vector<ColumnId> varying_;
};

}  // namespace shellcube::query::cells
