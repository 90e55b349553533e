#include "cluster/rights/typed_ids.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <format>
#include <map>

namespace shellcube::cluster {
namespace {

void WriteAgain(pb::TypedIds& list, pb::Shared& view) {
  const auto quote = [](std::string* out, const std::string& id) {
    *out += std::format("'{}'", absl::StrReplaceAll(id, {{"'", "''"}}));
  };
  const std::string text =
      std::format("ARRAY[{}]::{}", absl::StrJoin(list.ids(), ", ", quote), list.array_type());
  const std::uint32_t old_end = list.end();
  view.mutable_query()->replace(list.begin(), old_end - list.begin(), text);
  list.set_end(list.begin() + static_cast<std::uint32_t>(text.size()));
  for (pb::TypedIds& other : *view.mutable_typed_ids()) {
    if (other.begin() < old_end) continue;
    other.set_begin(other.begin() - old_end + list.end());
    other.set_end(other.end() - old_end + list.end());
  }
}

}  // namespace

Result<ViewFate> ForgetTypedIds(pb::Shared& view, KeysOfColumn gone) {
  ViewFate fate = ViewFate::kUnchanged;
  std::map<std::string, GoneIds> by_column;
  for (pb::TypedIds& typed : *view.mutable_typed_ids()) {
    const std::string column = typed.column().SerializeAsString();
    if (!by_column.contains(column))
      by_column.try_emplace(column, typed.column(), SC_TRY(gone(typed.column())));
    const auto is_gone = std::bind_front(&GoneIds::Has, &by_column.at(column));
    if (google::protobuf::erase_if(*typed.mutable_ids(), is_gone) == 0) continue;
    // An empty list would give false for a NULL, where any other gives NULL.
    if (typed.array_type().empty() || typed.ids().empty()) return ViewFate::kMustGo;
    WriteAgain(typed, view);
    fate = ViewFate::kEdited;
  }
  return fate;
}

Result<bool> ForgetTypedIds(pb::Access& access, KeysOfColumn gone) {
  bool has_changed = false;
  auto& all = *access.mutable_shared();
  for (auto view = all.begin(); view != all.end();) {
    const ViewFate fate = SC_TRY(ForgetTypedIds(*view, gone));
    has_changed |= fate != ViewFate::kUnchanged;
    view = fate == ViewFate::kMustGo ? all.erase(view) : std::next(view);
  }
  return has_changed;
}

}  // namespace shellcube::cluster
