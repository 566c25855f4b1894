// The NBD exports that a worker serves to its client process.
#pragma once

#include "agent/name_resolver.h"
#include "nbd/export.h"

namespace ecvol::agent {

// An open fails if no controller answers for this long. libvirt gives QEMU 30 s to start.
inline constexpr Duration kOpenTimeout = 20s;

class LocalExportProvider final : public NbdExportProvider {
 public:
  LocalExportProvider(Controllers& controllers, AttachmentTable& attachments, ProcessRecord& record)
      : controllers_(controllers), attachments_(attachments), record_(record) {}

  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override;
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override;
  Task<Result<std::vector<std::string>>> list_bitmaps(NbdOpenRequest request) override;
  void report_refusal(const NbdClientInfo& client, const Status& reason) override;

 private:
  Controllers& controllers_;
  AttachmentTable& attachments_;
  ProcessRecord& record_;
  NameResolver resolver_{controllers_, attachments_, record_};
};

}  // namespace ecvol::agent
