#include "fragment/kept_fragments.h"

#include <algorithm>

#include "fragment/fetch_queue.h"

namespace shellcube::fragment {

struct KeptFragments::Keeper {
  Keeper(KeptFragments& column, std::size_t fragment) : column(column), fragment(fragment) {}
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() { column.Set(fragment, nullptr); }

  KeptFragments& column;
  const std::size_t fragment;
};

KeptFragments::~KeptFragments() {
  for (cache::AnySlot& slot : slots_) slot.Clear();
}

std::shared_ptr<const char* const> KeptFragments::arrays() const {
  std::shared_ptr<const List> list = list_;
  const char* const* first = list ? list->arrays.data() : nullptr;
  return {std::move(list), first};
}

void KeptFragments::Foresee() const {
  FetchShared(last_list_.load(std::memory_order_relaxed), sizeof(List::arrays));
}

void KeptFragments::Put(std::size_t fragment, const std::shared_ptr<const char>& array,
                        std::size_t bytes) {
  if (Set(fragment, array)) slots_[fragment].Put(std::make_shared<Keeper>(*this, fragment), bytes);
}

// It takes no lock, since allocating may evict, and evicting comes here.
bool KeptFragments::Set(std::size_t fragment, const std::shared_ptr<const char>& array) {
  for (std::shared_ptr<const List> before = list_;;) {
    if (array && before && before->owners[fragment]) return false;
    auto list = before ? std::make_shared<List>(*before) : std::make_shared<List>();
    list->arrays.resize(slots_.size());
    list->owners.resize(slots_.size());
    list->arrays[fragment] = array.get();
    list->owners[fragment] = array;
    if (std::ranges::none_of(list->arrays, std::identity())) list = nullptr;
    last_list_.store(list.get(), std::memory_order_relaxed);
    if (list_.compare_exchange_weak(before, std::move(list))) return true;
  }
}

}  // namespace shellcube::fragment
