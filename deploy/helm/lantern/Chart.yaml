apiVersion: v2
name: lantern
description: A multi-tenant database for rows, vectors, full text and graph edges on an S3 bucket
type: application
version: 0.5.0
appVersion: 0.5.0
