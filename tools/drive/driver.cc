#include "drive/driver.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <deque>
#include <format>
#include <future>
#include <mutex>
#include <thread>

#include "base/file.h"
#include "base/parallel.h"
#include "drive/client.h"
#include "generate/random.h"

namespace shellcube::drive {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kLongestWaitUs = 20'000;

std::int64_t NowUs() {
  using std::chrono::steady_clock;
  static const auto offset =
      std::chrono::system_clock::now().time_since_epoch() - steady_clock::now().time_since_epoch();
  return (steady_clock::now().time_since_epoch() + offset) / 1us;
}

std::int64_t Micros(double seconds) { return std::llround(seconds * 1e6); }

// What the threads of a run share.
struct Script {
  const Plan& plan;
  Sessions sessions;
  std::mutex dealing;

  std::deque<Query> NextSession() {
    const std::scoped_lock lock(dealing);
    return sessions.next();
  }
};

struct Seat {
  std::uint32_t number = 0;
  std::size_t gateway = 0;
  std::optional<Client> client;
  bool watched = false;
  std::future<Result<Client>> reconnecting;
  std::deque<Query> session;  // The statements that are yet to be answered.
  std::optional<Execution> running;
};

// One thread's clients.
class Loop {
 public:
  Loop(Script& script, Recorder& recorder, std::size_t index, std::size_t loops)
      : script_(script),
        plan_(script.plan),
        recorder_(recorder),
        index_(index),
        random_(generate::Draw(plan_.seed, index)),
        rate_(plan_.rate / static_cast<double>(loops)) {}

  void Add(Seat seat) { free_.push_back(&seats_.emplace_back(std::move(seat))); }

  void Run(std::int64_t end_us) {
    end_us_ = end_us;
    if (rate_ > 0) ScheduleAfter(NowUs());
    const std::int64_t give_up_us = end_us == kNever ? kNever : end_us + Micros(plan_.patience_s);
    for (std::int64_t now_us = NowUs(); now_us < give_up_us; now_us = NowUs()) {
      Settle(now_us);
      if (rate_ > 0 ? next_arrival_us_ != kNever : now_us < end_us_) {
        std::erase_if(free_, [&](Seat* seat) { return Start(*seat, now_us); });
      } else if (free_.size() == seats_.size()) {
        break;
      }
      Wait(now_us);
    }
    GiveUp();
    recorder_.Settle(index_, NowUs());
  }

 private:
  // Each arrival is drawn when the last one is taken, so a backlog takes no memory.
  void ScheduleAfter(std::int64_t time_us) {
    time_us += Micros(-std::log1p(-random_.Uniform()) / rate_);
    next_arrival_us_ = time_us < end_us_ ? time_us : kNever;
  }

  void Settle(std::int64_t now_us) {
    if (now_us < next_settling_us_) return;
    next_settling_us_ = now_us + kLongestWaitUs;
    std::int64_t oldest_us = std::min(now_us, next_arrival_us_);
    for (const Seat& seat : seats_) {
      if (seat.running) oldest_us = std::min(oldest_us, seat.running->due_us);
    }
    recorder_.Settle(index_, oldest_us);
  }

  // Gives the seat its next statement, if any is left.
  bool Take(Seat& seat) {
    if (seat.session.empty()) seat.session = script_.NextSession();
    if (seat.session.empty()) {
      end_us_ = 0;
      return false;
    }
    const std::int64_t now_us = NowUs();
    seat.running = {.query_class = seat.session.front().query_class,
                    .statement = seat.session.front().number,
                    .client = seat.number,
                    .due_us = rate_ > 0 ? next_arrival_us_ : now_us,
                    .sent_us = now_us};
    if (rate_ > 0) ScheduleAfter(next_arrival_us_);
    return true;
  }

  // Gives whether the seat is now busy.
  bool Start(Seat& seat, std::int64_t now_us) {
    if (!Connected(seat) || (rate_ > 0 && next_arrival_us_ > now_us) || !Take(seat)) return false;
    Watch(seat, true);
    if (const Status sent = seat.client->Send(seat.session.front().sql, plan_.epochs); !sent) {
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
        return Client::Connect(plan_.urls[gateway], script_.sessions.setup);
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

  void Wait(std::int64_t now_us) {
    int timeout_ms = kLongestWaitUs / 1000;
    if (next_arrival_us_ != kNever && next_arrival_us_ > now_us) {  // Milliseconds are too coarse.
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
    Execution execution = *std::exchange(seat.running, std::nullopt);
    execution.done_us = NowUs();
    execution.epoch = reply.epoch;
    execution.error = std::move(reply.error);
    if (!execution.error.empty()) reply.rows.reset();
    if (reply.rows) execution.digest = Digest(reply.rows.get(), seat.session.front().ordered);
    seat.session.pop_front();
    recorder_.Add(std::move(execution), std::move(reply.rows));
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
    while (next_arrival_us_ != kNever && Take(seats_[0])) abandon(seats_[0]);
  }

  Script& script_;
  const Plan& plan_;
  Recorder& recorder_;
  std::size_t index_;
  generate::Random random_;
  double rate_;
  std::deque<Seat> seats_;
  std::vector<Seat*> free_;
  Descriptor events_{epoll_create1(EPOLL_CLOEXEC)};
  std::int64_t end_us_ = 0;                // No statement falls due after it.
  std::int64_t next_arrival_us_ = kNever;  // In the past while every client is busy.
  std::int64_t next_settling_us_ = 0;
};

}  // namespace

Result<nlohmann::json> Drive(Sessions sessions, const Plan& plan, const Reporting& reporting) {
  sessions.setup.push_back(
      std::format("SET shellcube.result_cache = {}", plan.cache ? "on" : "off"));
  Script script{.plan = plan, .sessions = std::move(sessions)};
  std::vector<Seat> seats(plan.clients);
  SC_TRY(ParallelFor(seats.size(), 16, [&](std::size_t number) -> Status {
    Seat& seat = seats[number];
    seat.number = static_cast<std::uint32_t>(number);
    seat.gateway = number % plan.urls.size();
    seat.client = SC_TRY(Client::Connect(plan.urls[seat.gateway], script.sessions.setup));
    return {};
  }));

  const std::size_t threads = std::min(plan.threads, plan.clients);
  const bool finite = script.sessions.finite;
  const std::int64_t start_us = NowUs() + (finite ? 0 : Micros(plan.warm_up_s));
  const std::int64_t end_us = finite ? kNever : start_us + Micros(plan.duration_s);
  Recorder recorder(reporting, start_us, end_us, threads);
  std::deque<Loop> loops;
  for (std::size_t index = 0; index < threads; ++index) {
    loops.emplace_back(script, recorder, index, threads);
  }
  for (std::size_t number = 0; number < seats.size(); ++number) {
    loops[number * threads / seats.size()].Add(std::move(seats[number]));
  }

  {
    std::vector<std::jthread> running;
    for (Loop& loop : loops) running.emplace_back([&] { loop.Run(end_us); });
  }
  return recorder.Finish(finite ? NowUs() : end_us);
}

}  // namespace shellcube::drive
