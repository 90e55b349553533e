#include "gateway/view_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/runtime/metrics.h"
#include "proto/node.pb.h"

namespace shellcube::gateway {
namespace {

// So that an idle gateway has a new version ready, and lets go of the old. Each look asks the
// witnesses.
constexpr std::chrono::milliseconds kLookEvery{250};

}  // namespace

ViewKeeper::ViewKeeper(cluster::Cluster& cluster, const std::filesystem::path& dictionary_folder,
                       std::size_t tree_from_nodes, std::chrono::milliseconds patience)
    : cluster_(cluster),
      images_(cluster.network(), dictionary_folder),
      tree_from_nodes_(tree_from_nodes) {
  shared_->patience = patience;
  cluster.network().Handle<pb::ComingDictionaryRequest>(
      {net::Role::kAdmin}, [shared = shared_](const auto& request, const auto& call) {
        call->Respond(pb::Done());
        const std::scoped_lock lock(shared->mutex);
        shared->coming_dictionary = request.dictionary();
        shared->changed.notify_one();
      });
  thread_ = std::jthread([this](const std::stop_token& stop) { Keep(stop); });
}

void ViewKeeper::Acquire(Callback done) {
  cluster_.Published([shared = shared_, done = std::move(done)](auto snapshot) mutable {
    shared->OnPublished(std::move(snapshot), std::move(done));
  });
}

void ViewKeeper::AcquireInCompany(std::chrono::microseconds delay, Callback done) {
  std::unique_lock lock(shared_->mutex);
  shared_->company.push_back(std::move(done));
  if (shared_->company.size() > 1) return;
  lock.unlock();
  cluster_.network().After(delay, [this] {
    std::unique_lock held(shared_->mutex);
    auto company = std::exchange(shared_->company, {});
    held.unlock();
    Acquire([company = std::move(company)](const Result<ViewPtr>& view) {
      for (const Callback& member : company) member(view);
    });
  });
}

// A later version than the one asked for will do, since it too came from Published.
void ViewKeeper::Shared::OnPublished(Result<cluster::SnapshotPtr> snapshot, Callback done) {
  if (!snapshot) return done(std::unexpected(snapshot.error()));
  const std::uint64_t version = (*snapshot)->state.version();
  std::unique_lock lock(mutex);
  if (const ViewPtr view = current; view && view->state().version() >= version) {
    lock.unlock();
    return done(view);
  }
  if (!wanted || wanted->state.version() < version) wanted = *snapshot;
  waiting.push_back({version, std::chrono::steady_clock::now() + patience, std::move(done)});
  changed.notify_one();
}

ViewPtr ViewKeeper::Current() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->current;
}

Status ViewKeeper::LastLook() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->last_look;
}

std::uint64_t ViewKeeper::OldestVersion() const {
  const std::scoped_lock lock(shared_->mutex);
  for (const auto& [version, view] : shared_->made) {
    if (!view.expired()) return version;
  }
  return 0;
}

void ViewKeeper::OnNewRights(std::function<void()> tell) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->on_new_rights = std::move(tell);
}

void ViewKeeper::Keep(const std::stop_token& stop) {
  std::uint64_t failed_version = 0;
  while (!stop.stop_requested()) {
    Acquire([shared = shared_](const Result<ViewPtr>& view) {
      const std::scoped_lock noting(shared->mutex);
      shared->last_look = view.transform([](const ViewPtr&) {});
    });
    std::unique_lock lock(shared_->mutex);
    shared_->changed.wait_for(lock, stop, kLookEvery, [&] {
      return shared_->coming_dictionary ||
             (shared_->wanted && shared_->wanted->state.version() != failed_version);
    });
    cluster::SnapshotPtr wanted = shared_->wanted;
    const ViewPtr earlier = shared_->current;
    const auto coming = std::exchange(shared_->coming_dictionary, std::nullopt);
    lock.unlock();
    images_.ForgetUnwanted();
    if (coming && earlier) Foresee(*earlier, *coming);
    if (earlier && !earlier->AreDictionariesSound() && !wanted) wanted = earlier->snapshot();
    if (!wanted || stop.stop_requested()) continue;
    // The purge waits for the earlier view's pin.
    images_.ForgetBefore(wanted->state.erasure_version());

    const auto started = std::chrono::steady_clock::now();
    const auto made =
        View::Make(wanted, earlier.get(), cluster_.network(), images_, tree_from_nodes_);
    const std::uint64_t version = wanted->state.version();
    if (!made && std::exchange(failed_version, version) != version) {
      spdlog::warn("can't serve version {} yet: {}", version, made.error().Text());
    }
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - started;
    metrics::Latency("version_setup_seconds", "Time to fetch a version's dictionaries and route it")
        .Observe(took.count());
    Settle(made);
  }
}

void ViewKeeper::Foresee(const View& view, const pb::Shard& dictionary) {
  const TableView* table = view.FindTable(dictionary.key().table());
  if (table != nullptr) images_.Foresee(view.state(), dictionary, table->dictionary);
}

void ViewKeeper::Settle(const Result<ViewPtr>& made) {
  const auto now = std::chrono::steady_clock::now();
  std::vector<Waiting> settled;
  {
    const std::scoped_lock lock(shared_->mutex);
    const std::uint64_t version = made ? (*made)->state().version() : 0;
    if (made && shared_->current &&
        (*made)->state().access().serial() != shared_->current->state().access().serial()) {
      shared_->on_new_rights();
    }
    if (made) {
      shared_->current = *made;
      std::erase_if(shared_->made, [](const auto& older) { return older.second.expired(); });
      shared_->made.emplace_back(version, *made);
    }
    if (shared_->wanted && shared_->wanted->state.version() == version) shared_->wanted = nullptr;
    const auto ready = std::ranges::partition(shared_->waiting, [&](const Waiting& waiting) {
      return made ? waiting.version > version : waiting.deadline > now;
    });
    std::ranges::move(ready, std::back_inserter(settled));
    shared_->waiting.erase(ready.begin(), ready.end());
  }
  for (const Waiting& waiting : settled) waiting.done(made);
}

}  // namespace shellcube::gateway
