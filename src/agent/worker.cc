#include "agent/worker.h"

#include "agent/local_exports.h"
#include "io/readiness_waiter.h"
#include "io/socket_message.h"
#include "nbd/server.h"

namespace ecvol::agent {
namespace {

// A guest can be stopped for any time, and it competes with no other client for this worker's memory.
constexpr Duration kClientTimeout = 24h * 365;

class HandoverReceiver final : public DescriptorWatcher {
 public:
  HandoverReceiver(FileDescriptor socket, NbdServer& server) : socket_(std::move(socket)), server_(server) {
    ECVOL_CHECK(EventLoop::get_current().watch_descriptor(socket_.get(), *this).ok());
  }

  void handle_events(uint32_t /*events*/) override {
    std::vector<FileDescriptor> connections;
    char message = 0;
    // With EMFILE the message is consumed, and its connection is closed.
    for (int error_number = 0; error_number == 0 || error_number == EMFILE;)
      error_number = receive_message(socket_.get(), message, MSG_DONTWAIT, &connections);
    for (FileDescriptor& connection : connections) server_.add_connection(std::move(connection));
  }

 private:
  const FileDescriptor socket_;
  NbdServer& server_;
};

Task<> wait_for_process_exit(const Process& process) {
  EventLoop& loop = EventLoop::get_current();
  ReadinessWaiter waiter;
  ECVOL_CHECK(loop.watch_descriptor(process.get_descriptor(), waiter).ok());
  while (!process.wait_for_exit(0s)) co_await waiter.wait_for_event(kNoDeadline);
  loop.unwatch_descriptor(process.get_descriptor());
}

}  // namespace

Task<Status> run_worker(ConfigurationSource source, Configuration configuration, std::string client_key,
                        FileDescriptor handover_socket) {
  const Result<Process> process = open_client_process(client_key);
  if (!process.ok()) co_return process.status();
  const std::string handover_path = get_worker_directory(source.socket_path) + "/" + client_key;
  Result<ProcessRecord> record = ProcessRecord::load(handover_path + kRecordExtension, configuration.host);
  if (!record.ok()) co_return record.status();
  configuration.host = record->get_host();
  Controllers controllers(source, std::move(configuration));
  AttachmentTable attachments(controllers, *process, std::filesystem::absolute(source.socket_path).parent_path());
  LocalExportProvider provider(controllers, attachments, *record);
  const Result<std::unique_ptr<NbdServer>> server = NbdServer::create(
      EventLoop::get_current(), provider,
      {.handshake_timeout = 3 * kOpenTimeout, .transfer_timeout = kClientTimeout, .stall_timeout = kClientTimeout});
  if (!server.ok()) co_return server.status();
  HandoverReceiver receiver(std::move(handover_socket), **server);

  co_await wait_for_process_exit(*process);
  unlink(handover_path.c_str());
  attachments.handle_process_exit();
  co_await attachments.wait_for_detachment();
  unlink((handover_path + kRecordExtension).c_str());
  // Operations may still be waiting for a controller, and they use the objects above.
  std::_Exit(0);
}

}  // namespace ecvol::agent
