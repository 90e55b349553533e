#include "gateway/postgres/shared_fills.h"

#include <sys/socket.h>

#include <atomic>
#include <thread>

#include "cluster/runtime/config.h"

namespace shellcube::gateway {
namespace {

// Each keeps a core busy, and takes a connection.
constexpr std::size_t kMostAtOnce = 4;

}  // namespace

class SharedFills::Fill {
 public:
  Fill(std::string label, PostgresSession session, Work work, const std::function<void()>& wake)
      : label_(std::move(label)),
        session_(std::move(session)),
        socket_(session_.Socket()),
        thread_([this, work = std::move(work), wake] {
          outcome_ = SqlTransaction::Prepare(session_, work);
          is_done_ = true;
          // One that has failed is tried again at the gateway's usual pace.
          if (outcome_) wake();
        }) {}
  Fill(const Fill&) = delete;
  Fill& operator=(const Fill&) = delete;
  ~Fill() { HangUp(); }

  // PostgreSQL then rolls it back.
  void HangUp() const { shutdown(socket_.get(), SHUT_RDWR); }

  // Requires: it is done.
  Status Commit() {
    SC_TRY(outcome_);
    return session_.Commit();
  }

  [[nodiscard]] const std::string& label() const { return label_; }
  [[nodiscard]] bool is_done() const { return is_done_; }

 private:
  const std::string label_;
  PostgresSession session_;
  const Descriptor socket_;
  Status outcome_;
  std::atomic<bool> is_done_ = false;
  std::jthread thread_;
};

SharedFills::SharedFills(std::uint16_t port, std::function<void()> wake)
    : port_(port), wake_(std::move(wake)) {}

SharedFills::~SharedFills() = default;

void SharedFills::Start(const std::string& subject, const std::string& label, Work work) {
  if (running_.contains(subject) || running_.size() == kMostAtOnce) return;
  auto session = PostgresSession::Connect(port_, cluster::kDatabase, PostgresSession::kLongWork);
  if (!session) {
    failures_[subject] = session.error();
    return;
  }
  running_[subject] = std::make_unique<Fill>(label, *std::move(session), std::move(work), wake_);
}

bool SharedFills::Settle(const Labels& wanted) {
  for (auto& [subject, fill] : running_) {
    if (!wanted.contains(subject) || wanted.at(subject) != fill->label()) {
      abandoned_.emplace_back(std::exchange(fill, nullptr))->HangUp();
    } else if (fill->is_done()) {
      failures_.erase(subject);
      Note(failures_, subject, std::exchange(fill, nullptr)->Commit());
    }
  }
  std::erase_if(abandoned_, [](const auto& fill) { return fill->is_done(); });
  std::erase_if(failures_, [&](const auto& failure) { return !wanted.contains(failure.first); });
  return std::erase_if(running_, [](const auto& one) { return one.second == nullptr; }) != 0;
}

}  // namespace shellcube::gateway
