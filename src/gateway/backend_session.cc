#include "gateway/backend_session.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <format>
#include <mutex>
#include <ranges>

#include "base/work.h"
#include "gateway/history.h"

namespace shellcube::gateway {
namespace {

struct PendingPin {
  std::mutex mutex;
  std::optional<Result<ViewPtr>> view;
  std::unique_ptr<QueryLog::Hold> hold;
  bool replied = false;
};

pb::BackendReply ReplyToPin(const View& view, std::uint64_t known_version) {
  pb::BackendReply reply;
  *reply.mutable_pin() = view.Describe(view.state().version() != known_version);
  return reply;
}

// Requires: `reply` is a few bytes, which a Unix socket takes whole or not at all.
bool SendAtOnce(int socket, const pb::BackendReply& reply) {
  const std::string frame = EncodeFrame(reply);
  return send(socket, frame.data(), frame.size(), MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

}  // namespace

BackendSession::BackendSession(Coordinator& coordinator, int socket)
    : coordinator_(coordinator),
      socket_(socket),
      alarm_(std::make_shared<Descriptor>(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      closed_(alarm_->get() < 0) {}

void BackendSession::Serve() {
  while (!closed_) {
    if (requests_.empty()) {
      Listen(Clock::time_point::max());
      continue;
    }
    pb::BackendRequest request = std::move(requests_.front());
    requests_.pop_front();
    Handle(request);
  }
}

std::function<void()> BackendSession::Waker() const {
  return [alarm = alarm_] { eventfd_write(alarm->get(), 1); };
}

Status BackendSession::Wait(Clock::time_point deadline) {
  if (const Work* work = Work::Current()) SC_TRY(work->status());
  if (IsCancelled()) return Fail(code::kCancelled, "the query was cancelled");
  const Work::Outside waiting;
  Listen(deadline);
  return {};
}

bool BackendSession::HasGivenUp() {
  const std::scoped_lock lock(looking_);
  if (pollfd watched{socket_, POLLIN, 0}; poll(&watched, 1, 0) > 0) Receive();
  return IsCancelled();
}

bool BackendSession::IsCancelled() const {
  return closed_ || std::ranges::any_of(requests_, &pb::BackendRequest::has_cancel);
}

// A thread that waited in recv would also be woken whenever the backend read a reply.
void BackendSession::Listen(Clock::time_point deadline) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  const auto timeout_ms = static_cast<int>(std::clamp<std::int64_t>(left.count(), 0, 1'000'000));
  const auto wanted = static_cast<std::int16_t>(unsent_.empty() ? POLLIN : POLLIN | POLLOUT);
  std::array<pollfd, 2> watched = {{{socket_, wanted, 0}, {alarm_->get(), POLLIN, 0}}};
  poll(watched.data(), watched.size(), deadline == Clock::time_point::max() ? -1 : timeout_ms);
  if ((watched[0].revents & POLLOUT) != 0) Flush();
  if ((watched[0].revents & ~POLLOUT) != 0) Receive();
  if (eventfd_t count = 0; watched[1].revents != 0) eventfd_read(alarm_->get(), &count);
}

void BackendSession::Receive() {
  const std::span<char> space = reader_.Space();
  const ssize_t bytes = recv(socket_, space.data(), space.size(), 0);
  if (bytes <= 0) {
    closed_ = bytes == 0 || errno != EINTR;
    return;
  }
  reader_.Filled(bytes);
  while (true) {
    const auto frame = reader_.Next();
    if (frame && !*frame) return;
    if (frame && requests_.emplace_back().ParseFromString((*frame)->message)) continue;
    spdlog::error("dropping a backend: {}", frame ? "malformed request" : frame.error().Text());
    closed_ = true;
    return;
  }
}

void BackendSession::Handle(pb::BackendRequest& request) {
  if (request.has_release()) return Release(request.release().version());
  if (request.has_end_of_transaction()) return drafting_.reset();
  if (request.has_damaged_image()) {
    for (const auto& [version, pin] : pins_) pin.view->NoteDamage(request.damaged_image());
    return;
  }
  const std::optional<std::uint64_t> pinned = std::exchange(just_pinned_, std::nullopt);
  if (request.has_cancel()) saving_.Forget();
  if (request.has_cancel()) return pinned ? Release(*pinned) : void();
  if (request.has_pin() && request.pin().step() == 0 && request.pin().base() == 0)
    return HandlePin(request.pin().known_version());
  turn_ = Clock::now();
  if (request.has_run() && !request.run().plan_only())
    turn_ = seniority_.TurnOf(request.run().statement(), turn_);
  pb::BackendReply reply;
  Result<Bytes> attachment = Answer(request, reply);
  attachment ? Send(reply, std::move(*attachment)) : SendFailure(attachment.error());
}

void BackendSession::Release(std::uint64_t version) {
  const auto pin = pins_.find(version);
  if (pin != pins_.end() && --pin->second.count == 0) pins_.erase(pin);
}

// The usual reply is sent by the thread that hears from the witnesses. This one then sleeps on
// until the backend's next request.
void BackendSession::HandlePin(std::uint64_t known_version) {
  const auto pending = std::make_shared<PendingPin>();
  coordinator_.Pin([pending, known_version, socket = socket_, is_next = unsent_.empty(),
                    wake = Waker(), &log = coordinator_.log()](auto view) {
    const std::scoped_lock lock(pending->mutex);
    if (pending->view) return;  // The session gave up, and its socket may be gone.
    if (view) pending->hold = std::make_unique<QueryLog::Hold>(log, socket, (*view)->state());
    pending->replied = is_next && view && (*view)->state().version() == known_version &&
                       SendAtOnce(socket, ReplyToPin(**view, known_version));
    pending->view = std::move(view);
    if (!pending->replied) wake();
  });
  std::unique_lock lock(pending->mutex);
  while (!pending->view) {
    lock.unlock();
    const Status waited = Wait(Clock::time_point::max());
    lock.lock();
    if (!waited && !pending->view) pending->view = std::unexpected(waited.error());
  }
  const Result<ViewPtr> view = *pending->view;
  const bool replied = pending->replied;
  lock.unlock();

  if (!view) {
    QueryLog::CountFailure(view.error().sqlstate);
    return SendFailure(view.error());
  }
  Pin& pin = pins_[(*view)->state().version()];
  if (!pin.view) pin.view = *view;  // Its readers may have an image that a later view replaces.
  pin.hold = std::move(pending->hold);
  ++pin.count;
  just_pinned_ = (*view)->state().version();
  if (!replied) Send(ReplyToPin(**view, known_version));
}

Status BackendSession::PinWithDrafts(const pb::PinRequest& request, pb::PinReply& reply) {
  ViewPtr view;
  if (request.base() != 0) {
    view = SC_TRY(Pinned(request.base(), {}));
    if (view->drafted_on()) view = view->drafted_on();
  } else {
    view = SC_TRY(coordinator_.Pin(*this));
  }
  std::uint64_t number = view->state().version();
  if (request.step() != 0) {
    if (!drafting_)
      return Fail(code::kUnavailable, "the coordinator has lost the transaction's tables");
    number = Checksum(std::format("{} {}", number, request.step())) | (std::uint64_t{1} << 63);
    if (drafting_->number != number) {
      drafting_->view =
          SC_TRY(view->WithDrafts(SC_TRY(drafting_->drafts.Show(view->state(), request.step())),
                                  drafting_->drafts.LaterRows(view->state(), request.step()),
                                  drafting_->view.get(), coordinator_.views().images()));
      drafting_->number = number;
    }
    view = drafting_->view;
  }
  Pin& pin = pins_[number];
  if (!pin.view) pin.view = view;
  pin.hold = std::make_unique<QueryLog::Hold>(coordinator_.log(), socket_, view->state());
  ++pin.count;
  just_pinned_ = number;
  reply = pin.view->Describe(number != request.known_version());
  reply.set_version(number);
  return {};
}

Result<pb::DeriveReply> BackendSession::Derive(const pb::DeriveRequest& request) {
  if (!drafting_) {
    const Drafts::Options options{.cluster = coordinator_.cluster(),
                                  .sections = coordinator_.saved().sections(),
                                  .unsettled = coordinator_.unsettled(),
                                  .folder = coordinator_.options().supply_folder,
                                  .gateway = coordinator_.options().address,
                                  .is_cancelled = [this] { return HasGivenUp(); }};
    const ViewPtr view = SC_TRY(coordinator_.Pin(*this));
    drafting_.reset(new Drafting{.drafts = Drafts(options),
                                 .hold = {coordinator_.log(), socket_, view->state()}});
  }
  return Attempt([&] { return drafting_->drafts.Serve(request); });
}

Result<ViewPtr> BackendSession::Pinned(std::uint64_t version, const std::string& release) const {
  const auto pin = pins_.find(version);
  if (pin == pins_.end()) return Fail(code::kProtocol, "the query's version is not pinned");
  return release.empty() ? pin->second.view : pin->second.view->OfRelease(release);
}

Result<Bytes> BackendSession::Answer(pb::BackendRequest& request, pb::BackendReply& reply) {
  switch (request.kind_case()) {
    case pb::BackendRequest::kRun: {
      const ViewPtr view = SC_TRY(Pinned(request.run().version(), request.run().named_release()));
      const ViewPtr present = SC_TRY(Pinned(request.run().version(), {}));
      SC_TRY(coordinator_.policies().Apply(
          *view, *present, *request.mutable_run(), [&](pb::RunRequest own) {
            pb::RunReply untold;
            return coordinator_.Run(present, std::move(own), *this, untold);
          }));
      return coordinator_.Run(view, std::move(*request.mutable_run()), *this, *reply.mutable_run());
    }
    case pb::BackendRequest::kPin:
      SC_TRY(PinWithDrafts(request.pin(), *reply.mutable_pin()));
      return Bytes();
    case pb::BackendRequest::kDerive:
      *reply.mutable_derive() = SC_TRY(Derive(request.derive()));
      return Bytes();
    case pb::BackendRequest::kNamedRelease: {
      const pb::NamedReleaseRequest& release = request.named_release();
      *reply.mutable_pin() = SC_TRY(Pinned(release.version(), release.name()))->Describe(true);
      return Bytes();
    }
    case pb::BackendRequest::kSupply: {
      const auto pin = pins_.find(request.supply().version());
      if (pin == pins_.end()) return Fail(code::kProtocol, "the rows' version is not pinned");
      *reply.mutable_supply() = SC_TRY(
          coordinator_.supplies().Serve(*pin->second.view, request.supply(), pin->second.supplies));
      return Bytes();
    }
    case pb::BackendRequest::kSharing:
      reply.mutable_pin()->set_access_serial(SC_TRY(sharing_.Take(
          coordinator_.cluster(), request.sharing(), [this] { return HasGivenUp(); },
          std::bind_front(&SavedDesk::CheckNameIsFree, &coordinator_.saved()))));
      return Bytes();
    case pb::BackendRequest::kSave:
      *reply.mutable_save() =
          SC_TRY(saving_.Take(request.save(), drafting_ && drafting_->drafts.has_proposed_edits(),
                              [&](auto& change, const auto& mutation) {
                                return drafting_ ? drafting_->drafts.CommitWith(change, mutation)
                                                 : change.Commit(mutation);
                              }));
      return Bytes();
    case pb::BackendRequest::kSavedProgress: {
      const ViewPtr view = SC_TRY(Pinned(request.saved_progress().version(), {}));
      *reply.mutable_save() =
          SC_TRY(coordinator_.saved().Progress(view->state(), request.saved_progress()));
      return Bytes();
    }
    case pb::BackendRequest::kAwaitSaved:
      SC_TRY(coordinator_.saved().AwaitOthers(saving_.gateways(), request.await_saved(),
                                              saving_.has_left_out_rows()));
      saving_.NoteShown();
      return Bytes();
    case pb::BackendRequest::kDescribe: {
      const pb::DescribeRequest::Subject subject = request.describe().subject();
      const ViewPtr view = SC_TRY(Pinned(request.describe().version(), {}));
      if (subject == pb::DescribeRequest::BATCHES) {
        *reply.mutable_describe() = DescribeBatches(view->state());
      } else if (subject == pb::DescribeRequest::DERIVED) {
        *reply.mutable_describe() = DescribeDerived(view->state());
      } else if (subject == pb::DescribeRequest::RELEASES) {
        *reply.mutable_describe() = DescribeReleases(view->state());
      } else if (subject == pb::DescribeRequest::FACTS) {
        reply.mutable_describe()->set_facts(
            SC_TRY(coordinator_.CountFacts(view, request.describe().table(), *this)));
      } else {
        *reply.mutable_describe() = SC_TRY(coordinator_.Describe(subject, *this));
      }
      return Bytes();
    }
    default:
      return Fail(code::kProtocol, "the coordinator doesn't know the request");
  }
}

void BackendSession::SendFailure(const Error& error) {
  pb::BackendReply reply;
  pb::Failure& failure = *reply.mutable_failure();
  failure.set_sqlstate(error.sqlstate);
  failure.set_cause(error.cause);
  failure.set_remedy(error.remedy);
  Send(reply);
}

void BackendSession::Send(const pb::BackendReply& reply, Bytes attachment) {
  unsent_.push_back(Bytes::Own(EncodeFrame(reply, attachment.view.size())));
  if (!attachment.view.empty()) unsent_.push_back(std::move(attachment));
  Flush();
}

// Sends as much as the socket takes at once.
void BackendSession::Flush() {
  std::vector<iovec> pieces;
  for (const Bytes& bytes : unsent_ | std::views::take(IOV_MAX)) {
    // NOLINTNEXTLINE(*-const-cast)
    pieces.push_back({const_cast<char*>(bytes.view.data()), bytes.view.size()});
  }
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t result = sendmsg(socket_, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
  closed_ = closed_ || (result < 0 && errno != EINTR && errno != EAGAIN);
  for (std::size_t sent = std::max<ssize_t>(result, 0); sent > 0;) {
    std::string_view& first = unsent_.front().view;
    const std::size_t of_first = std::min(sent, first.size());
    first.remove_prefix(of_first);
    sent -= of_first;
    if (first.empty()) unsent_.pop_front();
  }
}

}  // namespace shellcube::gateway
