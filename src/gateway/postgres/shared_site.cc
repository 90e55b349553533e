#include "gateway/postgres/shared_site.h"

#include "base/file.h"
#include "cluster/commit/change.h"
#include "cluster/rights/users.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

std::string Committed(const pb::State& state, const std::string& name) {
  const pb::SiteFile* file = cluster::FindNamed(state.access().site_files(), name);
  return file != nullptr ? file->contents() : "";
}

void Commit(cluster::Cluster& cluster, const SiteContents& edits) {
  const auto mutate = [&](pb::State& state) {
    auto effect = cluster::Effect::kNone;
    auto& files = *state.mutable_access()->mutable_site_files();
    for (const auto& [name, contents] : edits) {
      if (Committed(state, name) == contents) continue;
      effect = cluster::Effect::kNewLayout;
      erase_if(files, [&](const pb::SiteFile& file) { return file.name() == name; });
      if (contents.empty()) continue;
      pb::SiteFile& file = *files.Add();
      file.set_name(name);
      file.set_contents(contents);
    }
    return effect;
  };
  std::ignore = cluster::CommitChange(
      cluster, {.purpose = "change of site files", .patience = 0s, .suits_standby = true}, mutate);
}

}  // namespace

bool SharedSite::WasOwn(const std::string& name, const std::string& contents) const {
  return ReadFile(RecordOf(name)) == contents || ReadFile(IntentOf(name)) == contents;
}

SiteContents SharedSite::Offered(const pb::State& state) const {
  SiteContents offered;
  for (const pb::SiteFile& file : state.access().site_files()) {
    if (!WasOwn(file.name(), file.contents())) offered[file.name()] = file.contents();
  }
  return offered;
}

Status SharedSite::Share(const pb::State& state, const SiteContents& own) {
  if (commit_.valid() && commit_.wait_for(0s) != std::future_status::ready) return {};
  SiteContents edits;
  for (const auto& [name, contents] : own) {
    const std::string committed = Committed(state, name);
    const std::optional<std::string> last = SC_TRY(ReadIfPresent(RecordOf(name)));
    // A new gateway's copy may be stale, and a removal takes back only the same contents.
    const bool is_news = contents.empty() ? WasOwn(name, committed)
                                          : committed.empty() || (last && last != contents);
    if (is_news && contents != committed) {
      if (!contents.empty() && ReadFile(IntentOf(name)) != contents)
        SC_TRY(ReplaceFile(IntentOf(name), contents));
      edits[name] = contents;
    } else if (last != contents) {
      SC_TRY(ReplaceFile(RecordOf(name), contents));
      std::error_code ignored;
      remove(IntentOf(name), ignored);
    }
  }
  if (!edits.empty()) commit_ = std::async(std::launch::async, Commit, std::ref(cluster_), edits);
  return {};
}

}  // namespace shellcube::gateway
