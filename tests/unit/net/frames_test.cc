#include "net/frames.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <random>

namespace shellcube::net {
namespace {

std::string Noise(std::mt19937_64& random, std::size_t most) {
  std::string text(random() % (most + 1), '\0');
  for (char& byte : text) byte = static_cast<char>(random());
  return text;
}

TEST(Frames, AnyCutOfTheStreamGivesTheSameMessages) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    std::mt19937_64 random(seed);
    std::map<std::uint64_t, std::pair<std::string, std::string>> sent;
    Outbox outbox;
    std::string stream;
    for (std::uint64_t id = 0; id < 6; ++id) {
      const std::size_t most = random() % 2 == 0 ? 2 : 2 * kChunkBytes;
      const auto& [message, attachment] = sent[id] = {Noise(random, most), Noise(random, most)};
      outbox.Push({Kind::kRequest, id, "Method", message, Bytes::Own(attachment)});
      outbox.Drain(stream, stream.size() + (random() % 2));
    }
    outbox.Drain(stream, SIZE_MAX);

    decltype(sent) received;
    Inbox inbox;
    for (std::string_view rest = stream; !rest.empty();) {
      const std::string_view piece = rest.substr(0, random() % (random() % 2 == 0 ? 30 : 20000));
      rest.remove_prefix(piece.size());
      const Status fed = inbox.Feed(piece, [&](const Incoming& message) {
        EXPECT_EQ(message.method, "Method");
        EXPECT_EQ(reinterpret_cast<std::uintptr_t>(message.attachment.view.data()) % 8, 0);
        received[message.id] = {std::string(message.message), std::string(message.attachment.view)};
      });
      RC_ASSERT(fed.has_value());
    }
    RC_ASSERT(received == sent);
  }));
}

TEST(Frames, AShortMessageOvertakesALongOne) {
  Outbox outbox;
  std::string stream;
  outbox.Push({.id = 1, .attachment = Bytes::Own(std::string(100 * kChunkBytes, 'x'))});
  outbox.Drain(stream, 1);
  outbox.Push({.id = 2, .message = "probe"});
  outbox.Drain(stream, stream.size() + 1);
  std::vector<std::uint64_t> ids;
  ASSERT_TRUE(Inbox().Feed(stream, [&](const Incoming& message) { ids.push_back(message.id); }));
  EXPECT_EQ(ids, std::vector<std::uint64_t>{2});
  EXPECT_LT(stream.size(), 2 * kChunkBytes);
}

TEST(Frames, LongMessagesShareTheirRoomAndGiveItBack) {
  const auto room = std::make_shared<InboxRoom>();
  room->limit_bytes = 5 * kChunkBytes;
  Inbox inbox(room);
  Outbox outbox;
  std::map<std::uint64_t, bool> refused;
  const auto push = [&](std::uint64_t id, std::size_t chunks) {
    outbox.Push({.id = id, .attachment = Bytes::Own(std::string(chunks * kChunkBytes, 'x'))});
  };
  const auto pass = [&](std::size_t enough) {
    std::string stream;
    outbox.Drain(stream, enough);
    ASSERT_TRUE(inbox.Feed(stream, [&](const Incoming& got) { refused[got.id] = got.refused; }));
  };
  for (const auto& [id, chunks] : {std::pair(1, 3), {2, 3}, {3, 2}, {4, 1}}) push(id, chunks);
  pass(SIZE_MAX);
  push(5, 9);  // Alone, it may be over the limit.
  pass(SIZE_MAX);
  EXPECT_EQ(refused,
            decltype(refused)({{1, false}, {2, true}, {3, false}, {4, false}, {5, false}}));

  push(6, 4);
  pass(1);
  EXPECT_EQ(room->used_bytes, 4 * kChunkBytes);
  EXPECT_EQ(outbox.Drop(6), kChunkBytes);
  outbox.Push({.kind = Kind::kCancel, .id = 6});
  pass(SIZE_MAX);
  EXPECT_EQ(room->used_bytes, 0);
}

TEST(Frames, ADamagedStreamNeverGivesMoreThanItHolds) {
  std::mt19937_64 random(7);
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    Outbox outbox;
    std::string stream;
    for (std::uint64_t id = 0; id < 3; ++id) outbox.Push({.id = id, .message = Noise(random, 9)});
    outbox.Drain(stream, SIZE_MAX);
    stream[random() % stream.size()] ^= static_cast<char>(1 << (random() % 8));
    const Status fed = Inbox().Feed(stream, [&](const Incoming& message) {
      EXPECT_LT(message.message.size() + message.attachment.view.size(), stream.size());
    });
    refused += fed ? 0 : 1;
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace shellcube::net
