#include "net/anchors.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

namespace shellcube::net {

std::vector<std::string> NamesOfAnchors(std::span<const std::string> anchors) {
  const std::set<std::string> all(anchors.begin(), anchors.end());
  std::vector<std::string> names;
  if (!all.empty()) names.push_back(absl::StrJoin(all, " "));
  for (const std::string& left_out : all) {
    std::set<std::string> rest = all;
    rest.erase(left_out);
    if (!rest.empty()) names.push_back(absl::StrJoin(rest, " "));
  }
  return names;
}

bool AreOneCluster(std::span<const std::string> a, std::span<const std::string> b) {
  const std::vector<std::string> names = NamesOfAnchors(a);
  return std::ranges::find_first_of(names, NamesOfAnchors(b)) != names.end();
}

}  // namespace shellcube::net
