#include "cli/members/new_cluster.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <format>
#include <fstream>
#include <set>

#include "cli/members/cluster_folder.h"
#include "net/certificates.h"
#include "node/fuzz.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Config;
using net::Role;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> Hosts(const Config& config, Role role) {
  std::vector<std::string> hosts;
  for (const cluster::Member& member : config.WithRole(role)) hosts.push_back(member.host);
  return hosts;
}

std::string Refusal(std::string_view hosts) {
  const auto config = PlanCluster("/cluster", hosts, {});
  return config ? "accepted" : config.error().Text();
}

TEST(PlanCluster, GivesUnnamedRolesToTheFirstHosts) {
  const Config config = PlanCluster("/cluster", "a\nb\nc\nd\ne\nf\n", {}).value();
  EXPECT_THAT(Hosts(config, Role::kNode), ElementsAre("a", "b", "c", "d", "e", "f"));
  EXPECT_THAT(Hosts(config, Role::kCatalog), ElementsAre("a", "b", "c", "d", "e"));
  EXPECT_THAT(Hosts(config, Role::kController), ElementsAre("a", "b", "c"));
  EXPECT_THAT(Hosts(config, Role::kGateway), ElementsAre("a"));
}

TEST(PlanCluster, SpreadsUnnamedRolesOverTheRacks) {
  const Config config =
      PlanCluster("/cluster", "a rack=1\nb rack=1\nc rack=1\nd rack=2\ne rack=2\nf rack=3\n", {})
          .value();
  EXPECT_THAT(Hosts(config, Role::kCatalog), ElementsAre("a", "b", "d", "e", "f"));
  EXPECT_THAT(Hosts(config, Role::kController), ElementsAre("a", "d", "f"));
  EXPECT_THAT(Hosts(config, Role::kGateway), ElementsAre("a", "d"));
}

TEST(PlanLocalCluster, ClustersThatHaveYetToStartShareNoPort) {
  std::set<std::uint16_t> ports;
  for (int cluster = 0; cluster < 60; ++cluster) {
    const Config config = PlanLocalCluster("/cluster", {}).value();
    for (const cluster::Member& member : config.members) {
      ASSERT_TRUE(ports.insert(member.port).second && ports.insert(member.metrics_port).second);
    }
  }
}

TEST(PlanCluster, ReadsAListSavedOnWindows) {
  const auto clean = PlanCluster("/cluster", "a node gateway rack=r1\nb disks=/x,/y\nc", {});
  const auto saved = PlanCluster(
      "/cluster",
      "\xEF\xBB\xBF# hosts\r\na\tnode,gateway rack=r1\r\n\r\nb disks=/x,/y # two\r\nc\r\n", {});
  EXPECT_EQ(saved.value().members, clean.value().members);
  EXPECT_THAT(clean->Find("node-1")->disks, ElementsAre("/x", "/y"));
  EXPECT_EQ(clean->Find("node-0")->rack, "r1");
}

TEST(PlanCluster, NamesTheLineOfAMistake) {
  EXPECT_THAT(Refusal("a\nb nodes\nc"), HasSubstr("line 2 of the hosts: 'nodes' is not"));
  EXPECT_THAT(Refusal("a\nb\nc:7400"), HasSubstr("line 3 of the hosts: 'c:7400' is not"));
  EXPECT_THAT(Refusal("a,DNS:b\nb\nc"), HasSubstr("line 1"));
  EXPECT_THAT(Refusal("a threads=many\nb\nc"), HasSubstr("'threads=many' is not a setting"));
  EXPECT_THAT(Refusal("a disks=x\nb\nc"), HasSubstr("absolute path"));
  EXPECT_THAT(Refusal("a\nb"), HasSubstr("would have 2 nodes"));
  EXPECT_THAT(Refusal("a node catalog\nb node catalog\nc node catalog"),
              HasSubstr("name 3 catalog"));
  EXPECT_THAT(Refusal("# none"), HasSubstr("empty"));
}

RC_GTEST_PROP(PlanCluster, NoPortIsGivenTwiceOnAHost, ()) {
  const auto lines = [](int count) {
    std::string hosts;
    for (int line = 0; line < count; ++line) hosts += std::format("h{}\n", *rc::gen::inRange(0, 4));
    return hosts;
  };
  const ClusterShape shape{.first_port = *rc::gen::inRange<std::uint16_t>(5420, 5440)};
  Config config = PlanCluster("/cluster", lines(*rc::gen::inRange(3, 30)), shape).value();
  RC_ASSERT(PlanNodes(config, lines(*rc::gen::inRange(1, 9)), shape).has_value());
  std::set<std::string> addresses;
  for (const cluster::Member& member : config.members) {
    for (const auto port : {member.port, member.metrics_port, member.peer_port, member.sql_port}) {
      RC_ASSERT(port == 0 || addresses.insert(member.At(port)).second);
    }
  }
}

class ClusterFolder : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(top_); }

  std::string LoadingError(const std::string& toml) {
    EXPECT_TRUE(MakeFolder(top_) && ReplaceFile(top_ / "cluster.toml", toml));
    const auto config = Config::Load(top_);
    return config ? "loaded" : config.error().Text();
  }

  const fs::path top_ =
      fs::canonical(fs::temp_directory_path()) / ("shellcube-" + net::RandomHex(8));
};

TEST_F(ClusterFolder, CanBeMoved) {
  constexpr std::string_view kHosts =
      "a rack=r'1\" memory_mib=9000\nb disks=/x,/y threads=3\nfd00::1";
  ASSERT_TRUE(PlanCluster(top_ / "first", kHosts, {}).and_then(WriteClusterFolder));
  fs::rename(top_ / "first", top_ / "second");
  const Config config = Config::Load(top_ / "second").value();
  EXPECT_EQ(config.members, PlanCluster(top_ / "second", kHosts, {})->members);
  EXPECT_EQ(config.Find("node-2")->Address(), "[fd00::1]:7400");
  EXPECT_GT(net::DaysLeft(config.CredentialsFor(Role::kNode).certificate)->count(), 700);
}

TEST_F(ClusterFolder, IsNeverOverwritten) {
  const Config config = PlanCluster(top_, "a\nb\nc", {}).value();
  ASSERT_TRUE(WriteClusterFolder(config));
  const std::string password = config.AdministratorPassword().value();
  EXPECT_TRUE(WriteClusterFolder(config).error().Is(code::kDuplicate));
  EXPECT_EQ(config.AdministratorPassword(), password);
}

TEST_F(ClusterFolder, APasswordMayBeSavedByAnEditor) {
  const Config config{.folder = top_};
  ASSERT_TRUE(MakeFolder(config.credentials_folder()));
  for (const char* text : {"a b", "a b\n", "a b\r\n"}) {
    ASSERT_TRUE(ReplaceFile(config.credentials_folder() / "password", text));
    EXPECT_EQ(config.AdministratorPassword(), "a b");
  }
}

constexpr std::string_view kEveryKindOfHost =
    "a node,gateway rack=r1 memory_mib=900 # first\nb disks=/x,/y threads=3\nfd00::1 listen=::1\n";

TEST(Fuzz, Hosts) {
  fuzz::Fuzz(std::string(kEveryKindOfHost),
             [](const Bytes& text) { return PlanCluster("/cluster", text.view, {}).has_value(); });
}

TEST_F(ClusterFolder, FuzzItsConfiguration) {
  ASSERT_TRUE(MakeFolder(top_) && PlanCluster(top_, kEveryKindOfHost, {})->Save());
  fuzz::Fuzz(ReadFile(top_ / "cluster.toml").value(), [&](const Bytes& text) {
    std::ofstream(top_ / "cluster.toml") << text.view;
    return Config::Load(top_).has_value();
  });
}

TEST_F(ClusterFolder, MistakesInTheFileAreNamed) {
  const std::string member = "[[member]]\nrole='controller'\nhost='a'\nmetrics_port=2\n";
  EXPECT_THAT(LoadingError("version = 2"), HasSubstr("its version is 2"));
  EXPECT_THAT(LoadingError("version = 1\n[[member"), HasSubstr("line 2"));
  EXPECT_THAT(LoadingError("version = 1\n" + member), HasSubstr("controller-0 has no 'port'"));
  EXPECT_THAT(LoadingError("version = 1\n" + member + "port=70000"),
              HasSubstr("line 6: 'port' must be from"));
  EXPECT_THAT(LoadingError("version = 1\n" + member + "port=1\ntreads=4"),
              HasSubstr("'treads' is not a known key"));
  EXPECT_THAT(LoadingError("version = 1\n" + member + "port=1\n" + member + "port=3"),
              HasSubstr("listed twice"));
}

}  // namespace
}  // namespace shellcube::cli
