#include "gateway/postgres/postgres_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <format>
#include <mutex>
#include <optional>

#include "cluster/placement/gateways.h"
#include "cluster/rights/column_rights.h"
#include "cluster/rights/shared.h"
#include "cluster/rights/users.h"
#include "cluster/runtime/metrics.h"
#include "gateway/postgres/derived_tables.h"
#include "gateway/postgres/lock_hoarders.h"
#include "gateway/postgres/postgres_mirror.h"
#include "gateway/postgres/postgres_process.h"
#include "gateway/postgres/saved_mirror.h"
#include "gateway/postgres/session_desk.h"
#include "proto/node.pb.h"

namespace shellcube::gateway {
namespace {

using Calls = std::vector<std::pair<pb::RefreshGatewayRequest, std::shared_ptr<net::Call>>>;
using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

// Between looks at PostgreSQL: often while clients wait for it, and then seldom.
constexpr milliseconds kStartingPause{50};
constexpr milliseconds kPause{1000};
// In a row. The gateway then stops, so that whoever started it hears.
constexpr int kMaxFailedStarts = 5;
// One or two may fail while a killed server's backends end.
constexpr int kStartsBeforeFallback = 3;

// One PostgreSQL, and how far it is in step.
class Supervisor {
 public:
  Supervisor(const cluster::Daemon& daemon, cluster::Cluster& cluster, PostgresAccount account,
             ErasureProgress& erasures, SavedMirror& saved, Unsettled& unsettled,
             std::function<void()> wake)
      : daemon_(daemon),
        cluster_(cluster),
        erasures_(erasures),
        saved_(saved),
        unsettled_(unsettled),
        wake_(std::move(wake)),
        process_(daemon.config(), daemon.self(), account) {}

  // Whether PostgreSQL still runs, with its port open.
  bool Serving() { return open_ = open_ && process_.Running(); }

  Status Refresh() {
    SC_TRY(Connect());
    if (const Status ended = EndLockHoarders(*session_); !ended)
      spdlog::warn("{}", ended.error().Text());
    cluster::SnapshotPtr snapshot = SC_TRY(cluster_.Published());
    const Status enrolled = cluster::EnrolGateway(cluster_, snapshot->state, daemon_.self());
    if (!process_.open()) SC_TRY(enrolled);
    // Until they are settled, the users that PostgreSQL already knows stay as they are.
    Status users;
    if (!snapshot->state.access().settled()) {
      users = cluster::PublishedWithAccess(cluster_).transform(
          [&](cluster::SnapshotPtr settled) { snapshot = std::move(settled); });
    }
    erasures_.known = snapshot->state.erasure_version();
    const Status tables = mirror_->ShowTables(*session_, snapshot->state);
    if (users) users = mirror_->ShowUsers(*session_, cluster_.network(), snapshot);
    if (users) users = mirror_->ChangeWhatIsRead(*session_, cluster_.network(), snapshot);
    // Derived tables need their schemas, and saved objects may need them in turn.
    const bool had_restored = saved_.ShowsRestored(snapshot->state);
    if (users) users = derived_.Show(*session_, cluster_, unsettled_, snapshot->state);
    if (!has_saved_begun_) saved_.Begin(SC_TRY(ListLocalSchemas(*session_)));
    has_saved_begun_ = true;
    saved_.Follow(snapshot->state);
    const bool had_tried_all = saved_.HasTriedAll();
    // The same commit may have made a table's schema, or freed its name.
    if (users && !derived_.unshown_owners().empty()) {
      saved_.AwaitBriefly(derived_.unshown_owners(), snapshot->state.version());
      users = derived_.Show(*session_, cluster_, unsettled_, snapshot->state);
    }
    shows_restored_ = had_restored && saved_.ShowsRestored(snapshot->state);
    if (users && saved_.ShowsAllAsOf(snapshot->state.erasure_version()) &&
        !mirror_->HasRowsBefore(cluster::WithdrawalSerial(snapshot->state.access())))
      erasures_.shown = snapshot->state.erasure_version();
    if (session_->broken()) return Fail(code::kUnavailable, "PostgreSQL has ended the session");
    process_.Inherit(site_.Offered(snapshot->state));
    if (SC_TRY(process_.Configure())) settings_checked_ = false;
    if (!process_.open() && mirror_->is_filling())
      return Fail(code::kUnavailable, "shared tables are being filled");
    if (!process_.open() && (!had_tried_all || !saved_.HasTriedAll()))
      return Fail(code::kUnavailable, "analysts' schemas are being filled");
    if (!process_.open()) SC_TRY(OpenPort());
    if (!settings_checked_) {
      const Result<Obstacles> refused = process_.WouldRefuseToStart().and_then(
          [&](bool would) { return mirror_->CheckSettings(*session_, would); });
      settings_checked_ = refused && process_.NoteRefusals(*refused) && process_.NoteStart();
    }
    if (const Status shared = site_.Share(snapshot->state, process_.AcceptedFiles()); !shared)
      spdlog::warn("{}", shared.error().Text());
    open_ = true;
    failed_starts_ = 0;
    return tables ? users : tables;
  }

  // Requires: Refresh has just succeeded.
  Status Answer(const pb::RefreshGatewayRequest& request) {
    for (const std::string& subject : request.proposed().names())
      SC_TRY(CheckNameIsFree(*session_, subject));
    const auto is_awaited = [&](const std::string& subject) {
      return !request.has_awaited() || std::ranges::contains(request.awaited().names(), subject);
    };
    for (const auto& [subject, error] : obstacles()) {
      if (is_awaited(subject)) return std::unexpected(error);
    }
    if (std::ranges::any_of(mirror_->pending(), is_awaited))
      return Fail(cluster::kStillFilling, "shared tables are being filled");
    if (!shows_restored_ && is_awaited(cluster::kRestoredSubject))
      return Fail(cluster::kStillFilling, "analysts' schemas are being filled");
    return {};
  }

  [[nodiscard]] bool open() const { return open_; }
  [[nodiscard]] Obstacles obstacles() const {
    Obstacles all = process_.unreadable_files();
    all.merge(mirror_->obstacles());
    return all;
  }
  // Analysts' schemas hold up no command.
  [[nodiscard]] Obstacles troubles() const {
    Obstacles all = obstacles();
    all.merge(saved_.Troubles());
    return all;
  }

 private:
  Status Connect() {
    if (!process_.Running()) {
      open_ = false;
      session_.reset();
      if (failed_starts_ == kStartsBeforeFallback) process_.FallBack();
      if (failed_starts_++ == kMaxFailedStarts) cluster::Daemon::RequestStop();
      std::this_thread::sleep_until(next_start_);
      next_start_ = Clock::now() + kPause;
      SC_TRY(process_.Start(false));
    }
    const std::string password = SC_TRY(daemon_.config().AdministratorPassword());
    if (session_ && !session_->broken() && password == password_) return {};
    session_.reset();
    mirror_ = std::make_unique<Mirror>(daemon_.self().sql_port, wake_);
    derived_.Forget();
    settings_checked_ = has_saved_begun_ = false;
    session_ = SC_TRY(OpenDatabase(daemon_.self().sql_port, password));
    password_ = password;
    return RequireExtension();
  }

  // PostgreSQL loads no library at all if their list is misspelt, and goes on. That counts as a
  // failed start, since shared tables would be read unaudited.
  Status RequireExtension() {
    const auto own = session_->Run("SELECT FROM pg_settings WHERE name = 'shellcube.socket'");
    if (own && !own->empty()) return {};
    session_.reset();
    SC_TRY(own);
    process_.Stop();
    return Fail(code::kInvalid, "PostgreSQL has started without the extension",
                "Mend shared_preload_libraries in site/postgresql.conf.");
  }

  // Until PostgreSQL is in step its port is closed, which clients take as a reason to try again or
  // elsewhere. Opening it takes a restart.
  Status OpenPort() {
    saved_.CloseSessions();
    session_.reset();
    process_.Stop();
    SC_TRY(process_.Start(true));
    const auto deadline = Clock::now() + 30 * kPause;
    while (true) {
      auto session = PostgresSession::Connect(daemon_.self().sql_port, cluster::kDatabase);
      if (session || !process_.Running() || Clock::now() > deadline) {
        session_ = SC_TRY(std::move(session));
        return RequireExtension();
      }
      std::this_thread::sleep_for(milliseconds(10));
    }
  }

  const cluster::Daemon& daemon_;
  cluster::Cluster& cluster_;
  ErasureProgress& erasures_;
  SavedMirror& saved_;
  bool has_saved_begun_ = false;  // With this session.
  bool shows_restored_ = false;
  Unsettled& unsettled_;
  DerivedMirror derived_{[this] { saved_.LookAgain(); }};
  std::function<void()> wake_;
  PostgresProcess process_;
  SharedSite site_{cluster_, daemon_.self().folder / "site"};
  std::optional<PostgresSession> session_;
  Clock::time_point next_start_;
  bool open_ = false;
  bool settings_checked_ = false;
  int failed_starts_ = 0;
  std::string password_;  // The administrator's, as PostgreSQL has it.
  std::unique_ptr<Mirror> mirror_ = std::make_unique<Mirror>(daemon_.self().sql_port, wake_);
};

}  // namespace

// What the supervising thread shares with the others.
class Postgres::Mailbox {
 public:
  void Post(pb::RefreshGatewayRequest request, std::shared_ptr<net::Call> call) {
    const std::scoped_lock lock(mutex_);
    calls_.emplace_back(std::move(request), std::move(call));
    posted_.notify_one();
  }

  void Wake() {
    const std::scoped_lock lock(mutex_);
    is_woken_ = true;
    posted_.notify_one();
  }

  Status health() {
    const std::scoped_lock lock(mutex_);
    return health_;
  }

  pb::Subjects out_of_step() {
    const std::scoped_lock lock(mutex_);
    return out_of_step_;
  }

  void Supervise(const std::stop_token& stop, Supervisor& supervisor) {
    std::string last_problem;
    Calls calls;
    while (!stop.stop_requested()) {
      if (!supervisor.Serving()) {
        const std::scoped_lock lock(mutex_);
        if (health_) health_ = Fail(code::kUnavailable, "PostgreSQL is starting again");
      }
      const Status outcome = supervisor.Refresh();
      std::string problem = Report(supervisor.troubles());
      for (const auto& [request, call] : calls) {
        const Status answer = outcome ? supervisor.Answer(request) : outcome;
        answer ? call->Respond(pb::Done()) : call->Fail(answer.error());
      }
      if (!outcome) problem = outcome.error().Text();
      if (!problem.empty() && problem != last_problem) {
        spdlog::log(supervisor.open() ? spdlog::level::warn : spdlog::level::info,
                    "PostgreSQL is not in step: {}", problem);
      }
      last_problem = problem;

      std::unique_lock lock(mutex_);
      health_ = supervisor.open() ? Status() : outcome;
      posted_.wait_for(lock, stop, supervisor.open() ? kPause : kStartingPause,
                       [this] { return is_woken_ || !calls_.empty(); });
      is_woken_ = false;
      calls = std::exchange(calls_, {});
    }
  }

 private:
  // Returns what to log.
  std::string Report(const Obstacles& obstacles) {
    static auto& gauge =
        metrics::Gauge("gateway_out_of_step", "Tables, users and site files not yet taken up");
    gauge.Set(static_cast<double>(obstacles.size()));
    const std::scoped_lock lock(mutex_);
    out_of_step_.Clear();
    std::string text;
    for (const auto& [subject, error] : obstacles) {
      out_of_step_.add_names(subject);
      text += std::format("{}: {} ", subject, error.Text());
    }
    return text;
  }

  std::mutex mutex_;
  std::condition_variable_any posted_;
  Calls calls_;
  bool is_woken_ = false;
  pb::Subjects out_of_step_;
  Status health_ = Fail(code::kUnavailable, "PostgreSQL is starting");
};

Result<std::unique_ptr<Postgres>> Postgres::Start(const cluster::Daemon& daemon,
                                                  cluster::Cluster& cluster, const QueryLog& log,
                                                  const ViewKeeper& views,
                                                  cluster::Sections& sections,
                                                  Unsettled& unsettled) {
  const PostgresAccount account =
      SC_TRY(PostgresProcess::PrepareFolders(daemon.config(), daemon.self()));
  auto postgres = std::make_unique<Postgres>();
  const auto mailbox = postgres->mailbox_ = std::make_shared<Mailbox>();
  cluster.network().Handle<pb::RefreshGatewayRequest>(
      {net::Role::kAdmin, net::Role::kGateway},
      [mailbox](pb::RefreshGatewayRequest request, std::shared_ptr<net::Call> call) {
        mailbox->Post(std::move(request), std::move(call));
      });
  cluster.network().Handle<pb::OutOfStepRequest>(
      {net::Role::kAdmin},
      [mailbox](const pb::OutOfStepRequest& /*request*/, const std::shared_ptr<net::Call>& call) {
        call->Respond(mailbox->out_of_step());
      });
  const auto saved = std::make_shared<SavedMirror>(cluster, sections, daemon.self());
  cluster.network().Handle<pb::AwaitSavedRequest>(
      {net::Role::kGateway}, [weak = std::weak_ptr(saved)](const pb::AwaitSavedRequest& request,
                                                           std::shared_ptr<net::Call> call) {
        if (const auto alive = weak.lock()) alive->Await(request, std::move(call));
      });
  const auto erasures = std::make_shared<ErasureProgress>();
  postgres->desk_ = ServeSessionDesk(daemon, cluster.network(), log, erasures);
  postgres->purge_ = Purge::Serve(cluster.network(), daemon.self(), views, erasures);
  SC_TRY(cluster.network().Listen(daemon.self().ListenAddress(), daemon.self().id));
  postgres->supervisor_ = std::jthread([&daemon, &cluster, &unsettled, account, mailbox, erasures,
                                        saved](const std::stop_token& stop) {
    Supervisor supervisor(daemon, cluster, account, *erasures, *saved, unsettled,
                          [mailbox] { mailbox->Wake(); });
    mailbox->Supervise(stop, supervisor);
    saved->Stop();
  });
  return postgres;
}

std::function<void()> Postgres::Waker() const {
  return [mailbox = mailbox_] { mailbox->Wake(); };
}

Status Postgres::Health() const { return mailbox_->health(); }

}  // namespace shellcube::gateway
