// One non-blocking libnbd connection. libnbd shares no code with the server under test.
#pragma once

#include <poll.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/socket.h"
#include "tools/checker/event.h"

struct nbd_handle;

namespace ecvol::history {

// Accepts HOST:PORT and [IPV6]:PORT, with an optional nbd:// prefix, and the absolute path of a Unix socket.
Result<HostPort> parse_server_address(std::string_view text);

struct Command {
  RequestEvent request;
  TimePoint submit_time;
  std::vector<uint64_t> words;  // The payload of a read or write.
  Outcome outcome = Outcome::kAbandoned;
};

class NbdSession {
 public:
  NbdSession(const HostPort& address, const std::string& export_name);

  bool is_ready() const;
  bool is_closed() const { return !handle_; }
  uint64_t get_export_size() const;
  bool supports_multiple_connections() const;
  const std::string& get_last_error() const { return last_error_; }
  // Outstanding commands by cookie; the first is the oldest.
  const std::map<int64_t, Command>& get_commands() const { return commands_; }

  // The kernel sends the next request at once and holds those after it for about `delay`, even after the socket is
  // closed, as a stalled network would.
  void stall_after_next_request(Duration delay);
  // Sends the start of a further request, so that a stalled request arrives without the end of the stream. Only
  // close_connection() may follow.
  void delay_end_of_stream();
  void submit_command(Command command);
  pollfd get_poll_entry() const;
  void handle_poll_events(short events);
  // Outstanding commands complete with `outcome`.
  void close_connection(Outcome outcome);
  std::vector<Command> take_completed_commands();

 private:
  void collect_replies();

  std::map<int64_t, Command> commands_;  // Outlives handle_, which points into the payloads.
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
  std::vector<Command> completed_commands_;
  std::string last_error_;
};

}  // namespace ecvol::history
