#include "gateway/postgres/saved_mirror.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <ranges>

#include "cluster/rights/shared.h"
#include "proto/node.pb.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkers = 4;

// The first waits only let another transaction end. Taking over may send gigabytes each time.
std::chrono::milliseconds Pause(int retries, std::chrono::milliseconds longest) {
  return std::min(longest, 50ms * (1 << std::min(retries, 20)));
}

}  // namespace

SavedMirror::SavedMirror(cluster::Cluster& cluster, cluster::Sections& sections,
                         const cluster::Member& self)
    : cluster_(cluster),
      sections_(sections),
      port_(self.sql_port),
      suffix_("_" + absl::StrReplaceAll(self.name.substr(0, 30), {{"-", "_"}})) {
  for (int worker = 0; worker < kWorkers; ++worker)
    workers_.emplace_back([this](const std::stop_token& stop) { Work(stop); });
}

void SavedMirror::Stop() {
  for (std::jthread& worker : workers_) worker.request_stop();
  workers_.clear();
}

void SavedMirror::Begin(const std::vector<std::string>& local_tokens) {
  const std::scoped_lock lock(mutex_);
  ++starts_;
  idle_.clear();
  followed_ = 0;
  for (Schema& schema : schemas_ | std::views::values)
    schema = {.due = Clock::now(), .is_busy = schema.is_busy};
  for (const std::string& token : local_tokens)
    schemas_[token].due = schemas_[token].take_over_due = Clock::now();
  changed_.notify_all();
}

void SavedMirror::CloseSessions() {
  const std::scoped_lock lock(mutex_);
  idle_.clear();
}

void SavedMirror::Want(Schema& schema, std::uint64_t version) {
  if (std::max(schema.version, schema.wanted) >= version) return;
  schema.wanted = version;
  schema.due = Clock::now();
  schema.retries = 0;
  schema.has_failed = false;
  changed_.notify_one();
}

void SavedMirror::Follow(const pb::State& state) {
  std::string rights = std::to_string(state.access().serial());
  for (const pb::Table& table : state.tables()) rights += " " + std::to_string(table.id());
  const std::scoped_lock lock(mutex_);
  followed_ = std::max(followed_, state.version());
  for (const pb::SavedSchema& saved : state.saved()) schemas_[saved.token()].name = saved.name();
  const auto name_after = [&](const auto& holder) {
    if (const auto found = schemas_.find(holder.token()); found != schemas_.end())
      found->second.name = holder.name();
  };
  std::ranges::for_each(state.access().users(), name_after);
  std::ranges::for_each(state.access().groups(), name_after);
  const bool may_help = std::exchange(rights_, rights) != rights;
  for (auto& [token, schema] : schemas_) {
    if (schema.version != 0 && schema.section == SectionName(state, token)) {
      schema.version = std::max(schema.version, state.version());
    } else {
      Want(schema, state.saved_serial() != 0 ? state.saved_serial() : state.version());
    }
    if (may_help && schema.due != Clock::time_point::max()) {
      schema.due = Clock::now();
      if (!schema.saved) schema.take_over_due = schema.due;  // Its quota may have been raised.
      changed_.notify_one();
    }
  }
}

void SavedMirror::LookAgain() {
  const std::scoped_lock lock(mutex_);
  for (Schema& schema : schemas_ | std::views::values) schema.due = Clock::now();
  changed_.notify_all();
}

void SavedMirror::Await(const pb::AwaitSavedRequest& request, std::shared_ptr<net::Call> call) {
  const std::scoped_lock lock(mutex_);
  if (starts_ == 0) return call->Fail(Fail(code::kUnavailable, "it is starting").error());
  for (const std::string& token : request.tokens()) Want(schemas_[token], request.version());
  // The caller must be able to tell work from silence.
  cluster_.network().After(500ms, [weak = std::weak_ptr(call)] {
    if (const auto waiting = weak.lock())
      waiting->Fail(Fail(cluster::kStillFilling, "it is still at work").error());
  });
  waiters_.emplace_back(request, std::move(call));
  AnswerWaiters();
}

void SavedMirror::AnswerWaiters() {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    const bool is_done =
        std::ranges::all_of(waiter.request.tokens(), [&](const std::string& token) {
          const Schema& schema = schemas_.at(token);
          return schema.has_failed ||
                 (schema.version >= waiter.request.version() && !schema.MayYetSettle());
        });
    if (is_done) waiter.call->Respond(pb::Done());
    return is_done;
  });
}

bool SavedMirror::HasTriedAll() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(schemas_ | std::views::values, [](const Schema& schema) {
    return schema.is_tried && !schema.MayYetSettle();
  });
}

bool SavedMirror::ShowsRestored(const pb::State& state) const {
  const std::scoped_lock lock(mutex_);
  const auto is_shown = [&](const pb::SavedSchema& saved) {
    const auto found = schemas_.find(saved.token());
    if (found == schemas_.end()) return false;
    const Schema& schema = found->second;
    return !schema.shown || (schema.section == SectionName(state, saved.token()) &&
                             !schema.is_busy && schema.due > Clock::now());
  };
  return std::ranges::all_of(state.saved() | std::views::filter(&pb::SavedSchema::is_restored),
                             is_shown);
}

bool SavedMirror::ShowsAllAsOf(std::uint64_t version) const {
  const std::scoped_lock lock(mutex_);
  return followed_ >= version &&
         std::ranges::all_of(schemas_ | std::views::values,
                             [&](const Schema& schema) { return schema.version >= version; });
}

void SavedMirror::AwaitBriefly(const std::set<std::string>& tokens, std::uint64_t version) {
  std::unique_lock lock(mutex_);
  const auto is_settled = [&](const std::string& token) {
    const auto found = schemas_.find(token);
    return found == schemas_.end() || !found->second.shown || found->second.version >= version;
  };
  concluded_.wait_for(lock, 2s, [&] { return std::ranges::all_of(tokens, is_settled); });
}

Obstacles SavedMirror::Troubles() const {
  const std::scoped_lock lock(mutex_);
  Obstacles troubles;
  for (const auto& [token, schema] : schemas_) {
    const std::string& name = schema.name.empty() ? token : schema.name;
    Note(troubles, std::string(cluster::kStuckSubject) + name, schema.shown);
    Note(troubles, std::string(cluster::kUnsavedSubject) + name, schema.saved);
  }
  return troubles;
}

void SavedMirror::Conclude(const std::string& token, const std::optional<Status>& attempt,
                           const Result<ShownSchema>& shown) {
  const Status taken_over = attempt.value_or(Status());
  // Another pass, or a user's transaction, is often in the way just once.
  constexpr int kQuietRetries = 3;
  Schema& schema = schemas_.at(token);
  const auto now = Clock::now();
  const bool is_all_saved = taken_over && !(shown && shown->has_unsaved);
  if (!is_all_saved) schema.take_over_due = now + Pause(schema.take_over_retries++, 1h);
  schema.has_failed = !shown && schema.retries >= kQuietRetries;
  if (!shown || !shown->problems.empty()) {
    schema.due = std::min(schema.due, now + Pause(schema.retries++, shown ? 60s : 5s));
  } else {
    schema.retries = 0;
  }
  if (shown || schema.has_failed) schema.shown = shown.transform([](const auto&) {});
  if (attempt && (taken_over || schema.take_over_retries > kQuietRetries))
    schema.saved = taken_over;
  // Dropping what can't be saved is no commit of the cluster's, so it has to be looked for.
  if (!schema.saved) schema.due = std::min(schema.due, now + 2s);
  schema.is_tried |=
      schema.has_failed || (shown && (is_all_saved || schema.take_over_retries > kQuietRetries));

  std::string complaint = !shown ? shown.error().cause : absl::StrJoin(shown->problems, "; ");
  if (!taken_over)
    complaint += " What only this gateway has is not saved: " + taken_over.error().cause;
  if (schema.retries + schema.take_over_retries > kQuietRetries &&
      std::exchange(schema.complaint, complaint) != complaint && !complaint.empty())
    spdlog::warn("the schema of the user with token {} is not in step: {}", token, complaint);

  if (shown) {
    schema.version = shown->version;
    schema.section = shown->section;
    for (auto& [other_token, other] : schemas_) {
      const bool may_help =
          shown->has_made_any && (other.is_busy || other.due != Clock::time_point::max());
      if (other_token != token && (may_help || shown->other_schemas.contains(other_token)))
        other.due = now;
    }
  }
  AnswerWaiters();
  concluded_.notify_all();
  changed_.notify_all();
}

void SavedMirror::Work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto due_of = [&](const auto& one) {
    const Schema& schema = one.second;
    return schema.is_busy || starts_ == 0 ? Clock::time_point::max()
                                          : std::min(schema.due, schema.take_over_due);
  };
  const auto soonest = [&] {
    return schemas_.empty() ? Clock::time_point::max()
                            : due_of(*std::ranges::min_element(schemas_, {}, due_of));
  };
  while (!stop.stop_requested()) {
    if (const auto due = soonest(); due > Clock::now()) {
      changed_.wait_until(lock, stop, std::min(due, Clock::now() + 1h),
                          [&] { return soonest() < due; });
      continue;
    }
    auto& [token, schema] = *std::ranges::min_element(schemas_, {}, due_of);
    bool takes_over = schema.take_over_due <= Clock::now();
    if (takes_over) schema.take_over_due = Clock::time_point::max();
    schema.due = Clock::time_point::max();
    schema.is_busy = true;
    const std::uint64_t starts = starts_;
    const bool is_unsaved = !schema.saved;
    std::vector<std::string> unsaved = schema.unsaved;
    Result<PostgresSession> session = Fail(code::kUnavailable, "no session");
    if (!idle_.empty()) {
      session = std::move(idle_.back());
      idle_.pop_back();
    }
    lock.unlock();

    if (!session)
      session = PostgresSession::Connect(port_, cluster::kDatabase, PostgresSession::kLongWork);
    Status taken_over = session.transform([](const auto&) {});
    Result<ShownSchema> shown = taken_over.transform([] { return ShownSchema(); });
    if (session) {
      const Descriptor socket = session->Socket();
      const std::stop_callback cut_off(stop, [&] { shutdown(socket.get(), SHUT_RDWR); });
      if (is_unsaved) takes_over |= ListUnsaved(*session, token).value_or(unsaved) != unsaved;
      if (takes_over) {
        const Result<bool> renamed = TakeOverSchema(*session, cluster_, sections_, token, suffix_);
        if (renamed.value_or(true)) LookAgain();
        taken_over = renamed.transform([](bool) {});
        if (!taken_over) unsaved = ListUnsaved(*session, token).value_or(unsaved);
      }
      shown = ShowSavedSchema(*session, cluster_, sections_, token);
    }

    lock.lock();
    schema.is_busy = false;
    if (starts != starts_) continue;
    if (session && !session->broken()) {
      idle_.push_back(*std::move(session));
    } else {
      idle_.clear();  // PostgreSQL may have been restarted.
    }
    schema.unsaved = std::move(unsaved);
    Conclude(token, takes_over ? std::optional(taken_over) : std::nullopt, shown);
  }
}

}  // namespace shellcube::gateway
