#include "drive/driver.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_join.h>
#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <deque>
#include <format>
#include <future>
#include <thread>

#include "base/file.h"
#include "base/parallel.h"
#include "drive/client.h"
#include "generate/random.h"

namespace shellcube::drive {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t kLongestWaitUs = 20'000;

std::int64_t NowUs() {
  using std::chrono::steady_clock;
  static const auto offset =
      std::chrono::system_clock::now().time_since_epoch() - steady_clock::now().time_since_epoch();
  return (steady_clock::now().time_since_epoch() + offset) / 1us;
}

std::int64_t Micros(double seconds) { return std::llround(seconds * 1e6); }

// What every thread needs to know of a run.
struct Script {
  const workload::Workload& workload;
  const Plan& plan;
  std::vector<const workload::Session*> sessions;
  generate::WeightedChoice popularity;
  std::vector<std::string> setup;
};

Result<Script> MakeScript(const workload::Workload& workload, const Plan& plan) {
  Script script{.workload = workload, .plan = plan};
  script.setup = {std::format("SET shellcube.result_cache = {}", plan.cache ? "on" : "off")};
  std::vector<double> weights;
  for (const std::string& name : plan.classes.empty() ? workload.mixed : plan.classes) {
    const std::size_t before = weights.size();
    for (const workload::Session& session : workload.sessions) {
      if (session.query_class != name) continue;
      script.sessions.push_back(&session);
      weights.push_back(session.weight);
    }
    if (weights.size() == before) {
      return Fail(code::kNotFound, std::format("the workload has no class '{}'", name));
    }
    if (const auto setup = workload.setup.find(name); setup != workload.setup.end()) {
      for (const workload::Statement& step : setup->second) script.setup.push_back(step.sql);
    }
  }
  script.popularity = generate::WeightedChoice(weights);
  return script;
}

struct Seat {
  std::uint32_t number = 0;
  std::size_t gateway = 0;
  std::optional<Client> client;
  bool watched = false;
  std::future<Result<Client>> reconnecting;
  std::span<const std::size_t> session;  // The statements that it has yet to send.
  std::optional<Execution> running;
};

// One thread's clients.
class Loop {
 public:
  Loop(const Script& script, std::size_t index, std::size_t loops)
      : script_(script),
        plan_(script.plan),
        random_(generate::Draw(plan_.seed, index)),
        rate_(plan_.rate / static_cast<double>(loops)) {
    for (std::size_t session = index; plan_.once && session < script.sessions.size();
         session += loops) {
      for (const std::size_t& statement : script.sessions[session]->statements) {
        unsent_.push_back(&statement);
      }
    }
  }

  void Add(Seat seat) { free_.push_back(&seats_.emplace_back(std::move(seat))); }

  void Run(std::int64_t end_us) {
    next_arrival_us_ = rate_ > 0 ? NowUs() + Gap() : kNever;
    const std::int64_t give_up_us = plan_.once ? kNever : end_us + Micros(plan_.patience_s);
    for (std::int64_t now_us = NowUs(); now_us < give_up_us; now_us = NowUs()) {
      while (next_arrival_us_ <= now_us) {
        arrivals_.push_back(next_arrival_us_);
        next_arrival_us_ += Gap();
        if (next_arrival_us_ >= end_us) next_arrival_us_ = kNever;
      }
      const bool open = plan_.once ? !unsent_.empty() : now_us < end_us;
      if (open || !arrivals_.empty()) {
        std::erase_if(free_, [this](Seat* seat) { return Start(*seat); });
      } else if (free_.size() == seats_.size()) {
        return;
      }
      Wait();
    }
    GiveUp();
  }

  void MoveInto(Outcome& outcome) {
    std::ranges::move(executions_, std::back_inserter(outcome.executions));
    for (const auto& [key, rows] : answers_) {
      if (!outcome.answers.contains(key)) outcome.answers[key] = ToAnswer(rows.get());
    }
  }

 private:
  std::int64_t Gap() { return Micros(-std::log1p(-random_.Uniform()) / rate_); }

  Execution NextExecution(Seat& seat) {
    if (plan_.once) {
      seat.session = {unsent_.back(), 1};
      unsent_.pop_back();
    } else if (seat.session.empty()) {
      seat.session = script_.sessions[script_.popularity.Pick(random_.Next())]->statements;
    }
    Execution execution{.statement = static_cast<std::uint32_t>(seat.session.front()),
                        .client = seat.number,
                        .sent_us = NowUs()};
    seat.session = seat.session.subspan(1);
    execution.due_us = rate_ > 0 ? arrivals_.front() : execution.sent_us;
    if (rate_ > 0) arrivals_.pop_front();
    return execution;
  }

  // Gives whether the seat is now busy.
  bool Start(Seat& seat) {
    if (!Connected(seat)) return false;
    if ((rate_ > 0 && arrivals_.empty()) || (plan_.once && unsent_.empty())) return false;
    Watch(seat, true);
    seat.running = NextExecution(seat);
    const std::string& sql = script_.workload.statements[seat.running->statement].sql;
    if (const Status sent = seat.client->Send(sql, plan_.epochs); !sent) {
      Finish(seat, {.error = sent.error().sqlstate + " " + sent.error().cause});
    }
    return seat.running.has_value();
  }

  // Connects on another thread, so that a dead gateway delays only its own clients.
  bool Connected(Seat& seat) {
    if (seat.client) return true;
    if (!seat.reconnecting.valid()) {
      seat.gateway = (seat.gateway + 1) % plan_.urls.size();
      seat.reconnecting = std::async(std::launch::async, [this, gateway = seat.gateway] {
        std::this_thread::sleep_for(100ms);
        return Client::Connect(plan_.urls[gateway], script_.setup);
      });
    } else if (seat.reconnecting.wait_for(0s) == std::future_status::ready) {
      if (Result<Client> client = seat.reconnecting.get()) seat.client = *std::move(client);
    }
    return seat.client.has_value();
  }

  void Watch(Seat& seat, bool wanted) {
    if (std::exchange(seat.watched, wanted) == wanted) return;
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &seat}};
    const int change = wanted ? EPOLL_CTL_ADD : EPOLL_CTL_DEL;
    SC_CHECK(epoll_ctl(events_.get(), change, seat.client->Socket(), &event) == 0);
  }

  void Wait() {
    int timeout_ms = kLongestWaitUs / 1000;
    if (next_arrival_us_ != kNever) {  // Milliseconds are too coarse.
      pollfd any{.fd = events_.get(), .events = POLLIN};
      const timespec timeout{.tv_nsec = 1000 * std::clamp<std::int64_t>(next_arrival_us_ - NowUs(),
                                                                        0, kLongestWaitUs)};
      if (ppoll(&any, 1, &timeout, nullptr) <= 0) return;
      timeout_ms = 0;
    }
    std::array<epoll_event, 64> events{};
    const int ready = epoll_wait(events_.get(), events.data(), events.size(), timeout_ms);
    for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
      Receive(*static_cast<Seat*>(event.data.ptr));
    }
  }

  void Receive(Seat& seat) {
    if (!seat.running) return Watch(seat, false);  // Its next statement will find out.
    auto reply = seat.client->Receive();
    if (!reply) return;
    Finish(seat, *std::move(reply));
    free_.push_back(&seat);
  }

  void Finish(Seat& seat, Client::Reply reply) {
    Execution& execution = executions_.emplace_back(*std::exchange(seat.running, std::nullopt));
    execution.done_us = NowUs();
    execution.epoch = reply.epoch;
    execution.error = std::move(reply.error);
    if (execution.error.empty()) {
      execution.digest =
          Digest(reply.rows.get(), script_.workload.statements[execution.statement].ordered);
      answers_.try_emplace({execution.statement, execution.digest}, std::move(reply.rows));
    }
    if (seat.client && seat.client->Lost()) {
      seat.client.reset();
      seat.watched = false;  // Closing the socket saw to that.
    }
  }

  void GiveUp() {
    const auto abandon = [&](Seat& seat) {
      Finish(seat, {.error = std::format("{} no answer by the end of the run", code::kCancelled)});
    };
    for (Seat& seat : seats_) {
      if (seat.running) abandon(seat);
    }
    while (!arrivals_.empty()) {
      seats_[0].running = NextExecution(seats_[0]);
      abandon(seats_[0]);
    }
  }

  const Script& script_;
  const Plan& plan_;
  generate::Random random_;
  double rate_;
  std::deque<Seat> seats_;
  std::vector<Seat*> free_;
  Descriptor events_{epoll_create1(EPOLL_CLOEXEC)};
  std::int64_t next_arrival_us_ = kNever;
  std::deque<std::int64_t> arrivals_;  // Due, and waiting for a free client.
  std::vector<const std::size_t*> unsent_;
  std::deque<Execution> executions_;
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint64_t>, Rows> answers_;
};

}  // namespace

Result<Outcome> Drive(const workload::Workload& workload, const Plan& plan) {
  const Script script = SC_TRY(MakeScript(workload, plan));
  std::vector<Seat> seats(plan.clients);
  SC_TRY(ParallelFor(seats.size(), 16, [&](std::size_t number) -> Status {
    Seat& seat = seats[number];
    seat.number = static_cast<std::uint32_t>(number);
    seat.gateway = number % plan.urls.size();
    seat.client = SC_TRY(Client::Connect(plan.urls[seat.gateway], script.setup));
    return {};
  }));

  const std::size_t threads = std::min(plan.threads, plan.clients);
  std::deque<Loop> loops;
  for (std::size_t index = 0; index < threads; ++index) loops.emplace_back(script, index, threads);
  for (std::size_t number = 0; number < seats.size(); ++number) {
    loops[number * threads / seats.size()].Add(std::move(seats[number]));
  }

  Outcome outcome{.start_us = NowUs() + (plan.once ? 0 : Micros(plan.warm_up_s))};
  outcome.end_us = outcome.start_us + Micros(plan.duration_s);
  {
    std::vector<std::jthread> running;
    for (Loop& loop : loops) running.emplace_back([&] { loop.Run(outcome.end_us); });
  }
  if (plan.once) outcome.end_us = NowUs();
  for (Loop& loop : loops) loop.MoveInto(outcome);
  std::ranges::sort(outcome.executions, {}, &Execution::due_us);
  return outcome;
}

}  // namespace shellcube::drive
