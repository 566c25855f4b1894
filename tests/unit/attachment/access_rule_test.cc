#include "attachment/access_rule.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

namespace ecvol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Attachment make_attachment(uint32_t pid, std::string guest) {
  return {.id = fmt::format("id{}", pid), .process = {"host", "machine", "boot", pid, 1}, .guest = std::move(guest)};
}

Attachment make_manual_attachment(std::string address) {
  return {.id = "label", .addresses = {std::move(address)}};
}

// Also stores and loads the proposed list.
Result<AccessEffects> run_event(AccessState& state, const AccessEvent& event) {
  Result<AccessEffects> effects = apply_access_event(state, event);
  if (!effects.ok() || !effects->proposed_attachments) return effects;
  const LoadEvent load{state.volume_name, state.is_shared, *effects->proposed_attachments};
  std::ranges::copy(apply_access_event(state, load)->closed_connection_ids,
                    std::back_inserter(effects->closed_connection_ids));
  return effects;
}

std::string format_state(const AccessState& state) {
  std::string text = state.is_shared ? "shared" : "single";
  for (const Attachment& attachment : state.attachments)
    text += fmt::format(" {}={}@{}", attachment.id, attachment.is_active(), attachment.format_host());
  for (const auto& [id, connection] : state.connections)
    text += fmt::format(" {}:{},{},{}", id, connection.attachment_id, connection.is_read_only, connection.is_writer);
  return text;
}

std::vector<AccessEvent> list_events(const AccessState& state) {
  std::vector<AccessEvent> events = {EvictEvent(), LoadEvent{"db", !state.is_shared, state.attachments},
                                     AttachEvent{make_manual_attachment("a")},
                                     AttachEvent{make_manual_attachment("b")}};
  for (const Attachment& attachment : {make_attachment(1, "guest"), make_attachment(2, "guest")}) {
    for (const bool is_incoming : {false, true}) events.emplace_back(AttachEvent{attachment, is_incoming});
  }
  std::vector<AccessConnection> connections = {{"", "a"}, {"id1", "a", /*is_read_only=*/true}};
  for (const std::string id : {"id1", "id2", "label"}) {
    events.insert(events.end(), {EvictEvent{{{id}}}, DetachEvent{{id}}, DetachEvent{{id}, /*keeps_revoked=*/true}});
    connections.push_back({id, "a"});
  }
  // A commit that had timed out.
  if (state.attachments.empty()) events.emplace_back(LoadEvent{"db", state.is_shared, {make_attachment(1, "guest")}});
  for (const uint64_t id : {1, 2}) {
    if (!state.connections.contains(id)) {
      for (const AccessConnection& connection : connections) events.emplace_back(HandshakeEvent{id, connection});
      continue;
    }
    events.emplace_back(CloseEvent{id});
    if (!state.connections.at(id).is_read_only)
      events.insert(events.end(), {FirstWriteEvent{id, false}, FirstWriteEvent{id, true}});
  }
  return events;
}

void check_state(const AccessState& state) {
  size_t writer_count = 0;
  std::set<std::string> connected_ids;
  const auto first_active = std::ranges::find_if(state.attachments, &Attachment::is_active);
  for (const auto& [id, connection] : state.connections) {
    const auto entry = std::ranges::find(state.attachments, connection.attachment_id, &Attachment::id);
    if (!connection.attachment_id.empty()) {
      ASSERT_TRUE(entry != state.attachments.end() && entry->is_active());
      ASSERT_TRUE(!entry->is_manual() || entry->addresses.front() == connection.peer_host);
      ASSERT_TRUE(connection.is_read_only || connected_ids.insert(entry->id).second);
    }
    // The writer has the first active attachment, or none is active.
    if (connection.is_writer && !state.is_shared) {
      ASSERT_TRUE(++writer_count == 1 && entry == first_active);
    }
  }
}

void check_transition(const AccessState& before, const AccessEvent& event, const Result<AccessEffects>& effects,
                      const AccessState& after) {
  if (!effects.ok()) {
    ASSERT_EQ(format_state(after), format_state(before));
    return;
  }
  for (const auto& [id, connection] : before.connections)
    ASSERT_NE(after.connections.contains(id), std::ranges::count(effects->closed_connection_ids, id) == 1);
  const auto* const write = std::get_if<FirstWriteEvent>(&event);
  ASSERT_FALSE(write != nullptr && write->has_foreign_write && !before.is_shared);
  check_state(after);
}

TEST(AccessRuleTest, EveryReachableStateHasOneWriterAndNoConnectionWithoutARight) {
  std::deque<AccessState> queue = {{.volume_name = "db"}};
  std::set<std::string> visited_states;
  for (; !queue.empty(); queue.pop_front()) {
    const AccessState& before = queue.front();
    for (const AccessEvent& event : list_events(before)) {
      AccessState unstored = before;
      apply_access_event(unstored, event).IgnoreError();
      ASSERT_TRUE(std::holds_alternative<LoadEvent>(event) || unstored.attachments == before.attachments);
      AccessState after = before;
      const Result<AccessEffects> effects = run_event(after, event);
      ASSERT_NO_FATAL_FAILURE(check_transition(before, event, effects, after))
          << format_state(before) << ", event " << event.index() << ", " << format_state(after);
      if (visited_states.insert(format_state(after)).second) queue.push_back(after);
    }
  }
  EXPECT_GT(visited_states.size(), 1000U);
}

class AccessRuleCaseTest : public testing::Test {
 protected:
  std::string get_refusal(const AccessEvent& event) { return get_message(run_event(state, event).status()); }

  AccessState state{.volume_name = "db"};
};

TEST_F(AccessRuleCaseTest, RefusalsNameTheHolderAndTheCommand) {
  ASSERT_TRUE(run_event(state, HandshakeEvent{1, {"", "192.0.2.1"}}).ok() && run_event(state, FirstWriteEvent{1}).ok());
  const AttachEvent second{make_attachment(2, "guest")};
  EXPECT_THAT(get_refusal(second), AllOf(HasSubstr("from 192.0.2.1"), HasSubstr("`ecvol volume evict db`")));
  ASSERT_TRUE(run_event(state, CloseEvent{1}).ok() && run_event(state, AttachEvent{make_attachment(1, "guest")}).ok());
  EXPECT_THAT(get_refusal(second), AllOf(HasSubstr("process 1 on host host"), HasSubstr("`ecvol volume evict db`")));
  ASSERT_TRUE(run_event(state, EvictEvent()).ok());
  EXPECT_THAT(get_refusal(AttachEvent{second.attachment, /*is_incoming=*/true}),
              HasSubstr("`ecvol volume detach db --attachment id1`"));
  EXPECT_THAT(get_refusal(HandshakeEvent{2, {"vm1", "192.0.2.1"}}),
              HasSubstr("`ecvol volume attach db --label vm1 --address 192.0.2.1`"));
}

TEST_F(AccessRuleCaseTest, ReadersExcludeNoWriterAndAreNeverRevoked) {
  for (uint32_t pid = 1; pid <= 2 * kMaxAttachmentCount; ++pid) {
    Attachment reader = make_attachment(pid, "");
    reader.id = "reader" + reader.id;
    reader.is_read_only = true;
    ASSERT_TRUE(run_event(state, AttachEvent{reader}).ok());
    reader.id = "repetition";
    ASSERT_FALSE(run_event(state, AttachEvent{reader})->proposed_attachments);
  }
  const AttachmentList readers = state.attachments;
  EXPECT_THAT(get_refusal(HandshakeEvent{1, {readers.front().id, "a"}}), HasSubstr("has no attachment"));
  ASSERT_TRUE(run_event(state, HandshakeEvent{1, {"", "a"}}).ok() && run_event(state, FirstWriteEvent{1}).ok());
  ASSERT_TRUE(run_event(state, CloseEvent{1}).ok() && run_event(state, AttachEvent{make_attachment(1, "guest")}).ok());
  ASSERT_TRUE(run_event(state, AttachEvent{make_attachment(2, "guest"), /*is_incoming=*/true}).ok());
  ASSERT_TRUE(run_event(state, HandshakeEvent{2, {"id2", "a"}}).ok() && run_event(state, FirstWriteEvent{2}).ok());
  EXPECT_EQ(run_event(state, EvictEvent())->selected_attachments.size(), 2U);
  ASSERT_TRUE(run_event(state, DetachEvent{{"id1", "id2"}}).ok());
  EXPECT_TRUE(state.attachments == readers);
}

TEST_F(AccessRuleCaseTest, ProcessesWithoutAGuestNeverMigrate) {
  for (const Attachment& holder : {make_attachment(1, ""), make_manual_attachment("a")}) {
    state.attachments = {holder};
    EXPECT_FALSE(run_event(state, AttachEvent{make_attachment(2, ""), /*is_incoming=*/true}).ok());
  }
}

TEST_F(AccessRuleCaseTest, ProcessOfAnotherMachineOrBootHasNoClaimToTheEntry) {
  state.attachments = {make_attachment(1, "guest")};
  for (const auto field : {&AttachedProcess::machine_id, &AttachedProcess::boot_id}) {
    Attachment other = make_attachment(1, "guest");
    other.id = "other";
    other.process.*field = "other";
    EXPECT_FALSE(run_event(state, AttachEvent{other}).ok());
  }
}

TEST_F(AccessRuleCaseTest, ManualAttachmentAdmitsItsAddressAndAnyGuestsMigration) {
  ASSERT_TRUE(run_event(state, AttachEvent{make_manual_attachment("a")}).ok());
  EXPECT_FALSE(run_event(state, HandshakeEvent{1, {"label", "b"}}).ok());
  EXPECT_TRUE(run_event(state, HandshakeEvent{1, {"label", "a"}}).ok());
  EXPECT_THAT(run_event(state, AttachEvent{make_manual_attachment("b")})->closed_connection_ids, ElementsAre(1));
  EXPECT_FALSE(run_event(state, AttachEvent{make_attachment(1, "guest")}).ok());
  EXPECT_TRUE(run_event(state, AttachEvent{make_attachment(1, "guest"), /*is_incoming=*/true}).ok());
  ASSERT_TRUE(run_event(state, EvictEvent()).ok());
  EXPECT_FALSE(run_event(state, AttachEvent{make_manual_attachment("b")}).ok());
}

TEST_F(AccessRuleCaseTest, SharedVolumeAdmitsEveryWriterUpToTheLimit) {
  state.is_shared = true;
  for (uint32_t pid = 1; pid <= kMaxAttachmentCount; ++pid) {
    const Attachment attachment = make_attachment(pid, "");
    ASSERT_TRUE(run_event(state, AttachEvent{attachment}).ok());
    ASSERT_TRUE(run_event(state, HandshakeEvent{pid, {attachment.id, "a"}}).ok());
    EXPECT_THAT(run_event(state, FirstWriteEvent{pid, /*has_foreign_write=*/true})->closed_connection_ids,
                ElementsAre());
  }
  EXPECT_TRUE(absl::IsResourceExhausted(run_event(state, AttachEvent{make_attachment(99, "")}).status()));
  EXPECT_TRUE(run_event(state, HandshakeEvent{99, {"", "a"}}).ok() && run_event(state, FirstWriteEvent{99}).ok());
  EXPECT_THAT(run_event(state, EvictEvent{{{"id2"}}})->closed_connection_ids, ElementsAre(2));
}

TEST_F(AccessRuleCaseTest, AttachByANameThatTheVolumeHasLostFails) {
  EXPECT_TRUE(absl::IsNotFound(run_event(state, AttachEvent{make_attachment(1, ""), false, "old"}).status()));
  EXPECT_TRUE(
      run_event(state, AttachEvent{make_attachment(1, ""), false, "db"})->selected_attachments[0].is_name_holder);
}

}  // namespace
}  // namespace ecvol
